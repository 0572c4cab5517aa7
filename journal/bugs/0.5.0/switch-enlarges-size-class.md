# A payment in flight at `protocol require 5` got a larger size class (K40)

**Found by** a model tester of the upgrade.

**Cause.** The API selects the class under the keys in force. The commitment took those of member version 5, whose candidates count, and then the smallest class that held them.

**Fix.** Such a payment gets a placeholder and the refusal `policy_changed`. Its next attempt is validated under version 5.

| option | verdict |
| --- | --- |
| Commit with the keys of version 4 | Receivers would have to accept those keys at any later position, so a sender could evade the new ones. |
| Refuse it without a position | Not permanent for a payment with `allow_larger_size_class`, whose repetition would be accepted. |
| Select the class under version 5 from the start | Refuses ordinary payments that a gateway of 0.4.0 takes. |

**Cost.** The placeholder shows that one refused payment had more keys than its class, and its id tag lets ledger nodes link that to the retry. Those that saw its earlier submission would notice its absence as well. A payment with `allow_larger_size_class` is refused once too.

**Test.** The scenario `payment_whose_candidates_exceed_its_size_class_is_refused_instead_of_enlarged`.
