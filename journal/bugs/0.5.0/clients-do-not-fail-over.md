# The commands stayed at a dead process behind a proxy, and each request had its own retries (P32)

**Found by** a model tester of the clients and input readers.

**Symptoms.** Behind nginx, `void` repeated at a killed or paused process for its whole timeout, and the payment became final. `void` of a pacs.008 gave up at once
during a restart. `lookup` failed at nginx's routine GOAWAY, and `verdicts` when a process died within a response.

**Cause.** Failover covered only the response's head, a lost connection and 503. Five calls had retry loops of their own, and the others none. Silence was
measured with HTTP/2 pings, which a proxy answers itself.

**Fix.** Each client has one loop (`retry.rs`, `_retries.py`), and a call supplies only its requests and what it makes of a response. A void is held for 1 s by each process in turn.
A silent request starts a probe of `/health` on another connection, and leaves its process once another one answers much sooner.

| option for a paused process | result |
| --- | --- |
| A short timeout for each request | Abandons slow uploads, which is P34. |
| Send the request to a second process too, and take the first answer | Triples the submissions exactly when the gateways are slow. |
| A probe with a fixed timeout | Fails on a saturated link, where a handshake can take seconds. |
| Compare the probes of all processes | Chosen. A slow link delays all of them. |

The first plan gave every read the 120 s of the Python client. Then each command would hang that long in a ledger stall, where a 503 is the answer. So a read ends
15 s after its first failed round, and after 1 s at a gateway that has just said that it lacks the ledger.

A process can also answer probes and hold a void, as one does whose shard's owner lags. The [allowance for an upload](slow-uploads-are-abandoned.md) first kept 300 payments there for 10 s,
so a void's first round assumes 500 kbit/s.

**Cost.** A second connection to each process while a request waits, and two probes a second with replicas. A command reports a stopped gateway after 15 s instead of at once.
A connection that silently loses its packets while its process answers on others is left after 20 s instead of 1.6 s, except by a void.
A submission that waits is repeated every 30 s.

**Tests.** `client_faults`. With the executable of 0.4.0, 16 of the first 19 rows of the commands fail.
