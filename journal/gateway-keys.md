# What a gateway derives from which key

## Problem

Everything derived from the member's first key, which no rotation replaced. The id tag and the content tag
are on the ledger, so a model's review recovered an amount and a receiver from that key alone in 2.4 s.
It also gave every future seed and group key.

## Design

Only the id tag must never change. Content tags and seeds now use the key that the process runs with.

**Earlier payments.** A repeated payment is compared under each key, at one HMAC for each, and only
if the current key does not match. The key that matches also gives the seed. Storing the key's number
in each payment row would need the same information from the ledger, for no gain.

**Groups.** The authenticators of one member, currency and date must share a key, across rotations and
after the loss of the disk.

| option | why not |
| --- | --- |
| Switch keys from a fixed date after the rotation | Payments can be dated 30 days ahead, so the stolen key would cover another month. |
| The roster's key at the group's first block | Wrong for a member that rotated under release 0.1.0, which went on using the first key. The ledger does not show which release opened a session. |
| A new kind of session opening that names the key | It changes the ledger's entries and events for something that only the member reads. |
| End the session's nonce with 6 bytes of the public key | Built first. The advice log also takes 4 bytes as a prefix, which left only 48 random bits. |
| **Put the key's number after that prefix** | Chosen. An old, random nonce names a given key with probability 2^-48, and 80 random bits remain. The index has one row for each group and session. |

**Missing keys.** Requiring every key of the roster at the start would lock out a member that destroyed a
key which release 0.1.0 never derived from. Ignoring missing keys would turn a forgotten setting into false
conflicts and failed authenticators. So the gateway stops only for a key that one of its batches used,
and `lost_keys` overrides that when the key is really gone.

## What remains

A thief of a former key can still search the payments of that key's time, since their tags are on the
ledger. Until the groups that began under it close, it also has their group keys, which are of use only
together with lying auditors. Resubmitting a payment that was refused before the rotation does not hide it.
