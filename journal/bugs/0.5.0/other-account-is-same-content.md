# Two accounts with the syntax of a BIC were one content

**Found by** a model tester of inputs, commands and clients. A payment to `WALLET00742` repeated one to `WALLET00001`, and the advice of the first verified with the second account.

**Cause.** The content hashed the screening keys, and the key of anything with the syntax of a BIC has only its first 8 characters.

**Fix.** From member version 5 on, the digest of the parties also covers such a value whole, if it ends with a digit and is in no agent's field. The content tag and the commitment both use that digest.
A request also matches the tag of member version 4, so earlier payments stay repetitions.

**Options.** A further key for the whole value would have bound only the advice, and taken room in the size class.

**Cost.** `DEUTDEFF500` and `DEUTDEFF` as a creditor are now other content. Payments from before member version 5 keep the weaker comparison.

**Test.** `accounts_with_the_syntax_of_one_bic_are_other_content_from_member_version_5_on` in `curlew-formats/tests/screening/parts.rs`.
