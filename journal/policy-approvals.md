# What a firm approves when it proposes a policy

## Problem

An approval named one whole policy for the next version, and every new version cleared all approvals.
On 7 firms with release 0.1.0, 4 firms approved new limits, a list update came into force, and the
fifth approval then timed out. Reading the client showed a second fault: a waiting approver proposed
its whole policy again, with the old list.

## Options

Only the last was built; the others were rejected by reasoning.

| option | result |
| --- | --- |
| The client rebases and approves again. | Helps only while every approver's command still runs. |
| The ledger merges the pending part into the new policy. | The merged policy is in no upload, and past policies are recovered from the uploads in the archive. |
| A quorum for each part. | One firm could put half of a combined change in force, such as a list without its exemptions. |
| A new entry that names the parts. | A second encoding for what the ledger can compute from the upload. |
| The ledger computes the difference of an upload from the policy in force, and counts approvals for that. | Chosen. Entries are unchanged, and the last approver uploads the whole policy. |

The difference does not cover the encoding version, so the last approver could have chosen version 1,
which has no variant keys. Such an upload is now invalid. An approval that outlasts its version expires
after 7 days, like that of a motion.

## The removal guard

A policy has no record of which list a key came from, so the tenth is of all keys. With the OFAC, EU
and UN lists in force (275,574 keys), omitting the EU's removes 103,865 and is refused. Omitting the
UN's removes 2,784, since the others repeat most of it, and only the printed counts show it. The
synthetic list of a local cluster has 100,000 keys, and counting them would have refused every first
real list.

## Motions in words

The ledger state holds the motions, and a node formats them for a status. Storing the words would have
made their wording part of the snapshot. Sending the motions would have let one firm add 4 MiB to
every status.
