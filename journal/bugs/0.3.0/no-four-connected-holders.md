# Three broken links and one empty disk stopped a repair (F46)

**Found by** a model tester of the fixes, with `repro_three_links_block_checkpoints.py`.

**Symptom.** Among 10 firms, 18 of 2,000 payments stayed at 6 holders, and no checkpoint completed. With 7 firms and one broken link,
no checkpoint completed in the simulator, and a refresh left a row with 6 holders that repairs then moved every 7 s.

**Cause.** Jobs needed a connection between every pair. If a row's 6 holders are the ends of 3 disjoint broken links, every vertex cover
leaves 3, and with 7 firms no cover leaves a committee.

**Fix.** [Tunnels](../../../docs/internals/architecture.md#tunnels) below the auditor's state machine, for answers as well as jobs.

| option | result |
| --- | --- |
| encrypt each message to the recipient's identity key | Not built. A relay's recording and a later theft of that key would undo an erasure. |
| a handshake of our own | Not built. rustls runs without sockets, and gives the hybrid key exchange of the connections. |
| only auditors as relays | Not built. It leaves out auditors that reach only the ledger. |
| a TLS session for each direction (chosen) | Needs no rule for two simultaneous openings. |

The vertex cover stays, for links without a tunnel. An auditor that reaches a single ledger node still takes part in jobs, so two of them
can lack a common peer, and every plan would otherwise include both. Its tests now run with the relays disabled.

**Tests.** The three first tests of `reshare::broken_links` were expected failures before. That module also has the refresh with 7 firms, and
`reaudit::outages::jobs_finish_without_any_link_between_auditors` uses only ledger nodes. `tunnels` in the scenarios has hostile relays, wrong
keys, recorded packets, the bounds and the return to a connection.

**Scripts.** `repro_three_links_block_checkpoints.py` and both forms of `repro_broken_links_block_repair.py` exit with 0. Real processes also ran with
5 of 21, 18 of 45 and 21 of 21 links dropped at random, about 16,000 payments and a light load. Each run changed the links and erased a disk three times.
Every repair and checkpoint finished within 16 s, all payments had 7 holders after a refresh, and a re-audit had no missing or wrong verdict.
Tunnels were not measured at 20,000 payments a second.

**Cost.** A new message. An auditor sends one probe a second for each peer that is down, and a tunnel one heartbeat. A relay carries the
pair's traffic, and learns its sizes and times. A job that is running when a link breaks still fails once.
