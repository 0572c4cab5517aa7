# Certificates from large segments took seconds, and concurrent ones got 503

**Found by** a model tester of the core, as a lead: with 1,265,000 payments and 8 clients, 194 certificates of other members' payments took 9 minutes, at a load average of 250.

**Cause.** Such a certificate takes the proofs of 256 or more positions. For each, the ledger node read and hashed a chunk of 4,096 commitments, and rebuilt the Merkle tree of each endorsement.
It cached one segment and served gateways in turn, so two that asked about different segments made it load a whole one for every proof. All replicas of a member asked the same node.

**Fix.** A node caches 4 segments with their commitments and endorsement trees, and each replica starts at another node.

**Test.** `alternating_proofs_from_two_segments_load_each_segment_once`. It fails without the fix.

On processes, 8 clients fetched 32 certificates among the first 125,000 positions from 6 gateways, of which about half were other members'. Development builds alternated on one cluster, at a load average of 50 to 60.
The 503 was not reproduced, and the tester's larger run was not repeated.

| build | slowest certificate, s | CPU time of the 10 ledger nodes, s |
| --- | --- | --- |
| before | 2.1, 2.3 | 12.8, 12.4 |
| after | 0.6, 0.6 | 5.8, 5.9 |

A first attempt cached no commitments, and still took up to 13 s at a load average of 220.

**Cost.** By calculation, up to 50 MB for each cached segment of 131,072 positions. More than 4 gateways that ask one node about different segments still evict each other's.
