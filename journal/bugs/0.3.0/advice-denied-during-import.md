# A gateway that started from a segment denied an accepted advice

**Found by** a model tester of the core, with `repro_advice_not_accepted_at_start.py`.

**Symptom.** In 6 of 12 starts with an empty index, the retry of an expired compact advice got `not-accepted`.

**Cause.** The request read the index's first position before the import, and then took the missing batch for a denial.

**Fix.** It repeats its lookups if that position has moved meanwhile, which also covers pruning.

**Test.** `lookup_that_an_import_overtakes_is_repeated` covers only the repetition. The window on processes is about 100 ms, so only the script shows the whole case. It exits with 0.

**Cost.** Two more reads of the index for each request.
