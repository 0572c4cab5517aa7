# Tools that failed after an interruption or a retirement (P47)

Found by a model tester of the operator's tools.

| bug | cause | fix | test |
| --- | --- | --- | --- |
| `cluster up` stopped every node if a leaver retired during the start. | Any exit counted as a failure. | An exited node that the stored roster has retired is neither awaited nor a failure. | `leaver_that_retires_during_the_start_of_its_cluster_fails_no_start` |
| `init certificate` could not be repeated after a kill. | It wrote the key first, and refused an existing one. | It writes the key last. Overwriting a key without a certificate, as proposed, would destroy one that waits for a CA's signature. | `interrupted_certificate_is_created_again_and_an_existing_key_is_named` |
| After a kill, `init key` never showed the key that it had written. | | The refusal names it. A success would present a key in use, perhaps a stolen one, as new. | the same |
| `systemctl reload` needs `/bin/kill`. | The package did not depend on `procps`. | It does. | none |

N91 stays open: `--wait` for a joiner, an epoch or a member has no timeout.
