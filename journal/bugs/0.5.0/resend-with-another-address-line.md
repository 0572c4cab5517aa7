# A message with another address line got the first verdict (K29)

**Found by** a review by a model of the fix of P27.

**Cause.** `other_address_lines` were no part of the content, because release 0.4.0 reads a message without them.

**Fix.** From member version 5 on, 4 bytes of the content tag also cover these lines, as 6 others cover the references, and are compared only if both sides have lines.
A message that gains its first line looks like one that release 0.4.0 converted. It is a conflict if the policy under which it passed is still in force and lists that line.

**Options.** Hashing the lines into the parties' digest is shorter, but a command of 0.4.0 could then not repeat a message.

**Cost.** A request with neither references nor lines is compared in 48 keyed bits instead of 80. An added line is missed after a change of the policy, or before the first verdict.

**Tests.** `screening::message_with_another_address_line_is_a_conflict` on processes, and `other_address_lines_have_a_digest_from_member_version_5_on`.
