# `advice create --all --compact` got 503 after an index rebuild (F23)

**Found by** a model tester of the gateway.

**Cause.** Without the blocks each advice needs a certificate, and 4 requests of 4,096 exceeded the API's 30 s on one thread.

**Fix.** A request starts certificates for 10 s, and gives the remaining items `unavailable`. The command repeats those while any succeeds. Smaller requests would
have slowed the usual case, and still failed on a slower machine.

**Test.** `slow_certificates_give_a_prefix_of_results_within_the_timeout` fails with the fix disabled. The script exits with 0.

**Cost.** An API client whose request took 10 to 30 s must now repeat some items.
