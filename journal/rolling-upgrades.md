# Rolling upgrades

## Problem

An upgrade stopped all 112 nodes of 52 organisations at once. Links needed equal versions, message tags were enum indices, and one unknown event made a block
undecodable. Mixing releases would also have been unsafe: `f + 1` shares certify a result, so 4 of 12 nodes with a slightly wrong version check would give one
height two beacons.

## Decisions

| question | options | choice |
| --- | --- | --- |
| explicit tags | a macro around each enum; a table beside it; a derive macro | The derive macro, with an adapter that leaves the fields to serde. The first would have indented every variant while six branches changed them. A table can be in another order than its enum, and still round-trip. |
| skippable events | a length and a flag on every event; one variant that holds bytes | The variant. Events are hashed, so the first needs a second result format, and costs each event a byte. |
| the beacon key's index | a new header; the roster; a prefix | A prefix of 0, which no height has, and only for a later key. Headers are nested in segments, index rows and certificates, and none of those changes. A verifier needs the index before it can trust the roster. |
| where the upgrade's state lives | the ledger's state; the roster | The roster. The previous result certifies it, so a node that has diverged cannot think that the comparison is off. Followers see it too. |
| what starts a version | the motion itself; the motion and then attestations | Attestations. Approvals last 7 days, so a liar could have supplied the ninth after a rollback, and stopped every node. |
| the switch | at an epoch, with jobs aborted; at a block | At a block, as for versions 3 and 4. It needs no pause: transactions and jobs keep the version of their start. |
| a later release without the motion `prepare` | waits for a quorum too; signs nothing | Nothing. The old nodes sign at once, while 6 new ones and 3 liars make a quorum for another result. |
| the state digest | incremental; in every block; in every 64th, and only while prepared | The last. An incremental hash touches every change of the state, and would cost a network that is not upgrading. It is in the signed result, so a node that catches up checks it too. |
| rollback against hidden certificates | a second, durable round; a rule for operators | The rule: `2f + 1` nodes must have the other result. The round costs 2 message delays and a sync in each block, and matters only for a split such as 6 against 6. |
| an outdated gateway | answers 503; exits | It exits and names the version. It could serve no current read, and clients treat both alike. |
| `require` | only a roster change; also a policy version | Both. A submission in flight would otherwise be ordered under a member version that it was not encoded for. |

A network without a prepared upgrade has no further message or wait. Each signature share has one more byte.

## Found on paper

- A digest that only halts the ledger is not enough. The diverged node may have written a snapshot since the divergence, and its rollback would restore that. A
  snapshot now waits in memory until the next result, which has its digest, is certified.
- A ledger node stored each roster before its block was certified. A diverged one could so have marked its own data as upgraded. The roster now follows the certificate.
- The 4 diverged witnesses exceed `f`. A receipt quorum still needs 5 of the 8 others, so they confirm nothing that those would deny. They stop once they are outvoted.

## Timers and states

The roster has one more state, prepared or approved, and the member version. A ledger node repeats an unchanged attestation after 2 s, where it did so every 200 ms.
Announcements are repeated by the timer of shares. The 90 days of members have no timer: `require` is a motion.

## Measurements

All are from the development profile, on 32 shared cores at a load average of 60 to 120, and over 200 in the third run of the first row.

| what | result |
| --- | --- |
| `upgrade/rolling`: 8 firms, 16 auditors, 3 members, 50 payments a second; 3 runs | 0 violations and 0 refusals in 10,083, 7,179 and 14,260 payments. The longest gap in verdicts took 1,372, 426 and 1,938 ms. A member with one gateway waited up to 4.6 s for its own payments while that restarted. |
| p50 of verdicts at a round trip of 100 ms, 12 firms, 100 payments a second; 3 alternating runs of 10 s | 677, 713 and 663 ms without a prepared upgrade; 812, 709 and 769 ms with one. Up to 0.7 s were stolen in a run. At 30 ms the noise exceeded the difference. |
| one state digest, median of 9 | 2.5 ms with 400,000 listed keys (3.2 MB), and 7.6 ms with 1,000,000 (8.0 MB). It stays on the executor's thread. |
| the two tests on processes | 184 and 128 s, side by side; the first took 350 s in the third run. They share the second build with the tests of liars. |

Each defence was removed in turn:

| mutant | outcome |
| --- | --- |
| the new release signs at once, without a preparation | `upgrade/unprepared` fails: the ledger goes on |
| it signs at once, and diverges at 4 of 12 nodes | those nodes certified up to height 35, while the others stayed at 16 |
| it writes snapshots at once | `upgrade/divergent-state` fails: the ledger stays halted after the rollback |

A release can also differ on a stored block. In `upgrade/divergent-replay`, 4 of 12 nodes exit during their replay, and the first rollback must complete the quorum through the next digest of the state.
It passed without a change of the nodes. A snapshot after that block hides it from the replay, so the scenario repeats its trigger until the nodes exit.

## Left

- A node of the previous release that was down at the switch learns of it only from a block that it can decode. Otherwise it stays not ready without naming the cause, and
  `protocol status` shows it as lagging.
- Nothing enforces the members' 90 days, and no code rotates the beacon key.
- In the first run, some node took 27 s to become ready after the last step, while payments were served. The other runs did not show it, and the cause is unknown.
