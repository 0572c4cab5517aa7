# The web page during and after an outage

| symptom | cause | fix |
| --- | --- | --- |
| "Fewer than 4 holders are live" after all firms had returned | The count had left out auditors that were back. | A returned firm adds at most one holder, so the banner names only the transactions that stay below 4 with them. Otherwise it says "Recovering". |
| "Live holders" was frozen for minutes | The interval was 50 times the last duration, which included a wait of up to 10 s for the ledger. | A computation reports its own work, and the lesser of the last two counts. |
| A checkpoint's age stopped | It was a difference of ledger times. | `MaintenanceReport` adds the age of the block, and never lowers the age of one checkpoint. |
| A firm's page blamed a gateway | Each overview waited for the ledger nodes beyond the browser's timeout, and the message assumed a gateway. | The status query outlasts its request, and the waits are short in a stall. |
| Failed daily rules were hidden | The overview lacked them. | `failed_days` |
| 6 working firms of 7 were no outage | The page had the earlier acceptance rule. | Acceptance needs 7 firms. |

Withholding an outdated count was rejected: with a flapping auditor the page would show none, and hide a real loss.
