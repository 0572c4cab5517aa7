# A listed party passed beside other text (P27, N6)

**Found by** model testers of the clients, of a new user's steps, of the limits and of inputs. A listed number passed in an `AdrLine`, and beside `/` or a letter. A name passed after `c/o` or another separator.
952 of 955 Han names passed in the other order. An account passed at a listed bank whose BIC starts like a label (`IMOQ…`).

**Cause.** Each reader and each rule recognized some spellings and dropped the rest. The ISO 20022 reader had its own, weaker search of address lines. A guessed label replaced a BIC's literal reading,
and one character was always an initial.

**Fix.** `KeyEncoding::V5` adds candidates, and changes no required key.

- `variants/parts.rs` splits a value at `;`, `|`, a line break or a mark such as `c/o`, and screens each part as a value. After any other separator, it adds the names that start there.
- `variants/embedded/numbers.rs` adds each sequence of runs of digits and letters, whatever adjoins it.
- The reader passes every `AdrLine` whole, in `other_address_lines`, to the function that screens all values.
- The list keeps a BIC's literal reading, and one Han character is a name. An unlabelled BIC of 11 capitals that is spelled like a word matches as a whole word.

A later model tester of inputs found more of this kind. Any line break now separates two parts, and so does the `1/` of an MT line. Email and web addresses, telephone numbers and the ids of branches are screened too.

**Compatibility.** These keys are no part of the content, so both releases repeat each other's payments. The gateway selects the keys when it commits to a payment, by the member version. `protocol require` starts
a new policy version, which voids every earlier commitment, so the encoding follows exactly from the position. Replicas get both forms if their link has version 5. Commands omit the new field before member version 5, and so do advices.
For 20,000 generated payments, the keys and the content of version 4 equal those of the 0.4.0 crate byte for byte.
A script rolled a cluster from 0.4.0 to member version 5, with mixed replicas and a rollback, and repeated the first and the latest messages and their advices with both executables at each step (`screening-interop.py.txt`).
It showed that advices were created with the roster of the genesis, under which no position has the new keys.

| option | result |
| --- | --- |
| Whole lines in `address_words` | Not built. Release 0.4.0 hashes their keys into the content, so a repetition would conflict. |
| The lines as content from member version 5 on | Not built. The same message from a command of 0.4.0 would conflict. So a message that differs only in such a line is still a repetition. |
| Any word after a comma or dash as a name | Not built. Vessels and aliases are named after towns. It matches only an organization. |
| That word at any length | Built first. It added 9 false fails among 100,000 companies, such as `Fund - Value`, so it needs 7 letters. |

**False fails**, with `curlew screen` of both releases. The full official lists and `UPDATED.csv` were not available, so the sets are those of `experiments/name-variants` that could be made: the extracts of four lists
(76 entries), and 9,000 other companies from GLEIF as OFAC XML.

| names | count | extracts, 0.4.0 | now | 9,000 companies, 0.4.0 | now |
| --- | --- | --- | --- | --- | --- |
| real companies and banks | 40,000 | 2 | 2 | 83 | 83 |
| companies with an LEI | 100,000 | 0 | 0 | 519 | 519 |
| Faker companies | 50,000 | 0 | 0 | 7 | 7 |
| Faker persons | 50,000 | 0 | 0 | 0 | 0 |
| Faker persons as `Family, Given` | 20,000 | 0 | 0 | 9 | 9 |

The limit of 7 letters, and that a name ends at a closing bracket, were chosen from the second row, so that row is no independent estimate.

**Cost.** `AB-12345678` now fails a listed `12345678`, and an `AdrLine` that is only a town fails a vessel of that name, as the same line does in JSON. Neither rate was measured.
`validate` takes 2.3 times the CPU time for a pacs.008 with 6 address lines, and 1.4 times for a CSV row with 4 (dev profile, 2 alternating runs of 5,000).

**Tests.** `parts.rs` and `properties.rs` in `curlew-formats/tests/screening`, and `payment_has_the_screening_keys_of_the_member_version_at_its_position` in the simulator's `upgrades.rs`.
The property found what no script had: Han names of two characters as a part (44 of 20,000 cases), an IBAN by chance that hid an LEI or a number (17 of 500,000), and `BIC IMOUIRPE`, which as a whole is another BIC (6 of 2 million).
10 million cases then had 5 passes: a labelled number with the check digits of an LEI, and Greek names whose letters all look like Latin ones.
With those fixed, the same 10 million cases had none. The rule for a closing bracket came later, and ran only with the 20,000 cases of CI.
