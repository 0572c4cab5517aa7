# A listed identifier passed after some labels

**Found by** a model tester of the clients.

**How it showed.** `SWIFT-BIC: XEVLFRPP`, `BIC: XEVL FR PP`, `ИНН 7701234567`, `INN7701234567` and `IMO № 9263382` passed.

**Cause.** `extract_code` knows only Latin labels with certain separators.

**Fix.** `extract_labeled_code` adds the key for a new payment. `extract_code` is unchanged, since the keys of payments from 0.2.0 depend on it.

**Test.** `identifier_matches_after_a_hyphenated_attached_or_cyrillic_label` failed without the fix.

**Cost.** Such a value takes one or two more keys.
