# `verify` accepted a certificate that retired keys could have forged (K15)

**Found by** a model that listed the limits in the documents.

**Symptom and cause.** A provisional certificate gave `valid: true`, a warning and exit status 0 by default.

**Fix.** It is an error unless `--allow-provisional` is given. `--require-final` still works.

**Test.** The `certificates` end-to-end test asserted the old default, and now asserts the error for one certificate and for an
array. I did not run its new form without the fix. On `fixtures/0.1.0/certificates/first-epoch.json`, the executable exited with 0 before
the fix and with 1 after it.

**Cost.** Transaction certificates of 0.1.0, and those from a ledger stall, need the option or a new export.
