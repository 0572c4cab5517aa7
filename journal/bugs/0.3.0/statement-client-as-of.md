# The Rust client chose a wrong `as_of` for a statement

**Found by** a model tester of the clients, with `statement_correction_lost_after_restart.py` and `delayed_command_replaces_correction.py`.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| `statement submit` printed `accepted` for a correction that it had not filed. | `as_of` came from an incomplete status, and the command ignored `replaced_by`. | The client waits for a complete status, and the command exits with 1 for `replaced_by`. | `client_takes_no_as_of_from_an_incomplete_status` |
| A delayed command replaced the correction that was filed after it. | The client took a fresh `as_of` after every `statement-outdated`. | It does so only if the gateway knows of no later balances, both before and after it reads the new value. | `client_retries_an_outdated_statement_only_while_no_later_balances_are_known` |

Both tests failed with their fixes disabled.

**Cost.** A correction fails while the statement of an earlier, abandoned call is still queued, and must be repeated.
