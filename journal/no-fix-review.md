# Review of the arguments for unfixed bugs

A model that wrote none of them tried to refute each argument, against the brief and the documents of release 0.2.0. It only read, so each fix below is an untested sketch with an estimated size.

| case | result | reason or fix |
| --- | --- | --- |
| [A gateway that is killed within 2 s of an acceptance lacks the verdict in a stall.](bugs/0.3.0/acceptance-reported-before-flush.md) | **refuted**, and fixed in part | The gateway reports `accepted` only with the verdict, or after a flush. Without any ledger node it can still lack a verdict that the ledger has recorded. |
| [A breach takes over 60 s with outliers and a crash.](bugs/0.3.0/late-daily-breach.md) | **open after an attempt** | One crashed auditor is within the promise. Extending a retry's range would save one of three computations, but none if the crash is in the breach's own checkpoint. A second tunnel was tried instead, and did not suffice. No fix covers every delay. |
| [Ledger nodes see which payments were in flight to a removed member.](bugs/0.3.0/removal-names-counterparty.md) | **refuted without faults**, and fixed | A counterparty is not on the list of public data. The argument assumes that such a payment must be refused, but it overlaps the command, and may precede the removal. The member now drains for 15 s. A payment that faults delay for longer, or whose process loses it, has no fix. |
| [The owner's repeated `firm rotate-operator-key` exits with 1.](bugs/0.3.0/repeated-operator-rotation.md) | **refuted**, and fixed | A killed command may be run again. No node may accept the old key, but the owner has the new one. |
| [A command with `--cluster` fails as the first firm retires.](bugs/0.3.0/connection-with-retired-key.md) | fixed | It connects with the key of an active firm. |
| [An advice's retry needs `restore-advices` after added processes restart.](bugs/0.3.0/retry-after-resize.md) | fixed | The advice log records that its only gap precedes the process's first start. Lost logs of a majority may have accepted another key, and have no fix. |
| [A sole gateway without its disk and any ledger node lacks the verdict.](bugs/0.3.0/no-verdict-without-dealing-process.md) | outside | An empty gateway is promised no answer before it has its member's log. |
| [A served verdict is `unknown`.](bugs/0.3.0/served-verdict-without-holders.md) | no fix | No reachable node can tell it from a verdict that was never computed. |
| [Another payment repeats one of an earlier release.](bugs/0.3.0/other-payment-counts-as-repetition.md) | no fix | Both left the same bytes, and the true repetition must succeed. |
| [An earlier payment's advice verifies with another id.](bugs/0.3.0/advice-with-altered-id.md) | no fix | Only the sender's key binds that id, and a verification may send nothing. |
| [A proxy delays a statement without `as_of`](bugs/0.3.0/delayed-statement-after-repetition.md), or [an early one](bugs/0.3.0/refusal-without-attempt.md). | no fix | The copy equals a correction or a resubmission that release 0.2.0 prescribes. |
| [An array's retry gets 409 after a crash.](bugs/0.3.0/conflict-queues-part.md) | outside | The array was queued whole, the retry queues nothing, and a crash may lose pending payments. |
| [Three accomplices forge a pass with 7 firms.](bugs/0.3.0/forged-pass.md) | outside | Below 10 firms the bound is 2. |
| [With 7 of 10 firms, one more stops all payments.](bugs/0.3.0/forged-pass.md) | outside | Four firms are faulty, and acceptance is promised to need 7. |
| [A member and 3 firms fail a true statement.](bugs/0.3.0/unmarked-conservation-failure.md) | outside | The bound for daily verdicts is 2 firms. |
| [A liar among 4 running holders costs 10 minutes.](bugs/0.3.0/liar-among-five-holders.md) | no fix | Three honest shares must say nothing, so no correct verdict exists until a holder returns. |
| [`e2fsck` deletes a file.](bugs/0.3.0/power-loss-without-journal.md) | no fix | Without a journal, any program's deleted inode can share blocks with that file. The loss is real, and is repaired as promised. The manual's requirements now exclude that file system. |
| [One party adds 650 GB of blocks a week.](bugs/0.3.0/ledger-disk-filling.md) | no fix | A flood of valid payments is a busy member. No promise bounds the blocks. |
| [A waiting `statement submit` replaces a later repetition.](bugs/0.3.0/delayed-statement-after-repetition.md) | no bug | The commands overlap, so either order is valid, and each prints its true revision. A stopped command retries nothing. |
| [A copy of a request that got 422 is accepted later.](bugs/0.3.0/refusal-without-attempt.md) | no bug | Only `refused` is promised to hold for copies. The accepted copy had no answer, as after a 429 for its retry. |
| [Withdrawn limits pass if a quorum repeats them after the upgrade.](bugs/0.3.0/withdrawn-limits-repeated.md) | no fix | The state equals that of a quorum that approves them for the first time. |
| [A revert of both advice logs and the counters, or a memory snapshot.](bugs/0.3.0/lost-advice-counters.md) | outside | The promise excepts a snapshot of the running gateway. The first also equals a crash. |
| [An earlier release lost advices, or fails closed at its upgrade.](bugs/0.3.0/reverted-advice-log.md) | no fix | Its files are equal with and without the loss. |
| A stolen gateway key allows a search. | no fix | A gateway with only its keys must recognize a repetition, which tests a guess. |
| A member abandons draws. | no fix, rather than outside | The brief asks for unpredictable committees, but a member can always send a refused payment under a new id. |
| A resumed gateway deals two seats; 3 firms test a discrepancy; an empty node needs a copied roster; `time` is 4 s early. | outside | Release 0.2.0 states each condition beside its promise. |
| A quorum that is restored from `init` starts a second history. | no fix | Those are the files of a first start, and over `f` nodes have lost their disks. |
