# Ten years of history

The target is 180 billion payments, with no executor work, snapshot, start or job that grows with them. A model's review measured the growth laws with
synthetic state. This page has what is removed, and what remains.

## Removed

| growth | change | rejected |
| --- | --- | --- |
| The vault's root listed every manifest's version: 1.66 MB at five years, written 6 times a job. | The root keeps 256 recent versions, and a table the rest. The sum of all update counts ties the two together; a table that does not fit counts as a lost root. | A table for each 1,024 partitions needs a version for each, and saves only a rewrite of 3 MB in 256 changed partitions. |
| Re-audit baselines took 19 to 39 MB of each snapshot at five years. | At most 32,768 ranges for a rule, the highest positions. That is under 1 MB in the test. Older rows start from their original verdicts, and so are screened against all keys added since. | The segment tree would keep all, but needs a query of the ledger before each job. |
| Two corrupt ranges, or an old and a new missing seat, made a repair of everything between. | Up to 64 ranges, merged only across gaps under 2^20 positions. An auditor reports distant ranges one after the other. | A list of ranges in one report needs a new entry and event. |
| An interrupted import of a gateway started again. | It stores the height of its last chunk and its unsettled batches, and the last session, which tells another ledger apart. | |
| A daily re-audit covered all history. | `reaudit_window`, which the ledger resolves from the marks of retention. | A range from the command would differ between firms, and find no quorum. |
| Rows with a lost and a corrupt or missing holder waited behind rows with 6. | Repairs of corruption and missing seats get early passes while a loss is repaired. | Counting a corrupt auditor as lost in the loss campaign would discard its good shares. |

No timer came. Tests reach these states with scaled layouts (`max_recent_version_count`) or with positions of year ten; none was measured on real processes.

## Remains

| item | state |
| --- | --- |
| Rate of resharing | [Below its target](resharing-volume.md); the CPU and bytes of a row meet theirs. The window and [the pace](resharing-pace.md) need a run on quiet machines. |
| Jobs with suspects | Their dealings carry a second mask share for each old holder, and a failed sum check means 60 s of the old check. |
| An auditor's first comparison | It reads every manifest: 1.6 to 7.8 s at five years. It is how a start finds an old file, so the scrub cannot simply replace it. |
| A loss, drain or refresh | It scans every position, in at least one job for each 1.5 million. |
| Absent holders | They count as present in the order of a repair. |
| Summaries of re-audits | Kept for ever, since certificates need them. With the window they grow linearly. Gateways could keep only the latest. |
| An empty gateway | A sole one [admits payments at once](skipped-log.md). So does one [with an old disk](bugs/0.5.0/gateway-imports-before-it-admits.md). Replicas that are all empty wait for their imports. Each copies the state rows of all days. |
| A cheaper test against few added keys | Not built. By count, a key takes 11 multiplied words against one added key and 43 against 100. Testing only fingerprints would take about 3 and 35, but is inexact and needs a second pass. The polynomial of a record's 12 keys, evaluated at each listed key, would take 68 words a record against one key and 552 against 100, where the present circuit takes about 130 and 500. On one random word of each key it takes 276 against 100, and is inexact too. |
| The five lists of rows to repair | Not merged. Snapshots of version 3 fix their layout. |
| A generator of long histories | Not built, so no replacement of 175 million rows has run, and the figures for ten years in docs/history.md are extrapolated. [The largest checked replacement](resharing-volume.md#a-replacement-checked-on-disk) at 12 keys had 2 million. `reshare.sh` fills at 20,000 payments a second and can keep the result. |
