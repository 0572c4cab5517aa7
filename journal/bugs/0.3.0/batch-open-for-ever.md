# A batch could stay open for ever (K10)

**Found by** a model's review of the acceptance.

**Symptom.** Witnesses had receipted one proof root, and each of its acknowledgers had first introduced another on the ledger. No witness sealed, which
stopped listings, checkpoints and epochs. An honest holder acknowledges a second root only after losing its disk, so it takes 6 faulty holders.

**Cause.** An auditor may introduce one root, so the witnesses' evidence never counted.

**Fix.** A witness's receipt report names its root, and each witness may introduce one. A root still needs 6 acknowledgements, so a lying
witness gains nothing.

**Test.** `batch_closes_although_every_holder_has_introduced_another_root` failed before. I did not run it on processes.

**Cost.** Such a batch waits twice the acceptance timeout. A report has 32 more bytes.
