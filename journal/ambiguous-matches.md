# Marking the matches that rest on a guess

**Problem.** A plain list's `Sparkasse Knot Dunlin` failed `Sparkasse Dunlin`, and a listed `Castillo S.A.` failed `Castillo, Maria`. Each text has a reading under
which the failure is right, so neither may pass. [Earlier fixes](candidate-keys.md#person-or-organization) warned in `policy set`, `screen` and `check`, and left the verdict a bare `fail`.

| option | result |
| --- | --- |
| Refuse the line or the payment | Refuses nearly every list of persons, and hides a possible hit from the auditors. |
| A mark in the signed verdict | It is public, and shows how a party is written. |
| A bit in the gateway's index | Replicas would disagree, a lost disk loses it, and it cannot serve a re-audit. |
| A second, derived key in the list for each guessed one | It needs no new encoding, but enlarges the buckets and so every share. |
| **A pure function of the payment and its policy, evaluated by whoever has the parties** | Chosen, and the only one built. No timer or state came. |

**Design.** Both sides define what is *stated*, and everything else is a guess, so a new kind of reading is marked by default. A value or an entry
states only the keys that discard and reinterpret nothing, or that a declared type or a checksum makes certain.
A policy has each key's basis
in 2 bits above its 61-bit fingerprint, so its size and the proofs are unchanged. A stored policy has zeros there, which mean `unclassified`, and keeps its digests.

Only `unambiguous` claims certainty. An answer without the parties says `unclassified` on every failure, which reveals nothing. A repeated submission gets the
mark again, also at a replica or after a lost disk. It uses the gateway's latest policy, so a payment under another one is `unclassified`; an advice's receipt has the payment's own.

One function replaced the two that `check` and `screen` had. That of `screen` parsed each matching line again as an organization's.

**Results**, under the first definition (see the wrong guesses), and not measured again. Plain lists of 3,000 bank names from `schwifty`, and of Faker's names in 10 locales, through `curlew screen`. Lines that are refused without a label had one.
The old and the new build matched the same queries. These bound no rate of real payments.

| list | queries | matches | warned before | `ambiguous` |
| --- | --- | --- | --- | --- |
| banks; 1,906 companies; 2,000 persons | the list's own 6,906 names | 6,906 | 0 | 0 |
| banks | 4,957 without an inner word | 1,217 | 311 | 603 |
| the same, labelled `Organization: ` | the same | 906 | 0 | 290 |
| persons | 2,236 without a middle name | 2,235 | 2,234 | 2,235 |
| the same, labelled `Person: ` | the same | 2,236 | 0 | 0 |
| companies | 9,928 of the form `Family, Given` | 2,674 | 2,645 | 2,673 |

All 311 matches that the label `Organization: ` clears are marked. The mark errs toward `ambiguous`: a true match of a person on an untyped list has it too.
The one `unambiguous` of the last row is `Sezer, Erdogan` against `Sezer Erdoğan Ltd.`, a namesake.

**Wrong guesses.**

- The first version took every key of a whole value as stated. `Bengtsson, Åsa` then matched `Bengtsson AB` as `unambiguous`, because `ASA` is a legal form.
- An entry first stated every key of its type. `TRADERS0001` then matched `TRADERS0002`, `Mrs Kestrelia` matched `Organization: Kestrelia GmbH`, and `Maria Lopez` matched
  `Person: Maria Elena Garcia Lopez` as `unambiguous`. The list's builder now adds every key as guessed and marks the few stated ones afterwards, so it cannot change a key.
- The earlier warning knew only a family name of one word, and missed `Garcia Lopez, Maria` against `Garcia Lopez S.L.`
- A value first stated its reduced name and any BIC that is a word, to keep `Havin Bank Limited, London` and `Beta Bank XEVLFRPP` certain. That also made `M/V Juan Plover` the listed person.

**Cost.** Validation looks each key up in the list once more, and classifies only a payment that fails. That was not timed.
