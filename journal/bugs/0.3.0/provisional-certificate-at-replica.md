# Only one gateway process served a provisional certificate

**Found by** a model tester of the clients, with `provisional_certificate_with_replicas.py`.

**Symptom.** In a ledger stall, two of three processes answered 409 or 503 for the certificate of a payment whose lookup they answered with `pass`.

**Cause.** Only the process that dealt a payment has its votes. Lookups were forwarded, and certificates were not.

**Fix.** A process without the verdict asks the others, and assembles the certificate from the dealer's evidence. The dealer supplies it only once it serves the verdict.

**Test.** `every_process_gives_a_provisional_certificate_once_the_verdict_is_served`. It uses the new request, so it does not compile without the fix. In the script, all 3 processes answered 200 for all 10 certificates.

**Cost.** One round trip among the processes before such a request fails.
