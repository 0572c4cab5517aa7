# A node downloaded each policy dozens of times (P41)

**Found by** a model tester, stress. A list of 1,000,000 keys stopped a gateway at 5 Mbit/s for 120 s, where one copy takes 13 s. A restart downloaded it again.

**Cause.** The follower asked a further ledger node every 400 ms until a reply was complete, and nothing cancelled the earlier ones. The archive, imports, the job runner and every `Query` had the same loop with other timeouts.
No follower read a stored policy.

**Fix.** One mechanism in the transport covers all of these callers: policies, blobs, blocks, entries, leaves and evidence. It drops a repeated request while an asked peer is sending a long message.
A requester cannot tell its own slow link from a slow or lying peer, so one repetition passes after 2 s, and then at doubling intervals. Concurrent replies are compared for 300 ms.
The most advanced one continues, and any that is 3 times as fast. The others lose their connections, since a frame cannot be cancelled. A `Query` no longer gives up while its reply arrives.

Gateways and auditors store what their follower has downloaded, and read it at the next start. The gateway's archive finds that copy.

**Measured** with a debug build on a loaded machine. The gateway of the find waited at most 24 s, in 2 runs. A restarted one admitted a payment after 2.1 s and 0.1 MB.
At 1 Mbit/s, from ledger nodes of 0.4.0, a gateway was ready after 32 s. It received 1.09 times the policy's 3.2 MB in all, or 1.20 times with packet headers (1 run).

**Options.**

- Chunks with a window could resume, and need no aborts. But a ledger node of 0.4.0 sends only whole replies, so this mechanism would be needed beside them, and a policy's digest cannot show which node sent a wrong chunk.
- Waiting for any peer that makes progress lets one that trickles stop a follower for minutes.
- Aborting the slower reply, even if it is ahead, would start again whenever TCP shares a link unevenly.

**Cost.** A download of over 2 s aborts one connection, and one more each time that its duration doubles. An auditor keeps two policies on disk.

**Tests.** `reply_crosses_a_slow_link_once`, `replies_that_start_late_are_reduced_to_one`, `slow_or_stalling_peers_delay_a_download_by_seconds`, `arriving_reply_suppresses_repetitions_until_it_stalls_and_is_aborted_after_another`
and `restarted_nodes_read_the_policy_from_their_disks`.
