# Cryptographic review

A model's review of the proof, the beacon and the protocol at commit 3e102c1. The model wrote none of
that code. This is not an audit by a cryptographer and contains no formal proof.

## Method

I read the documents, derived each argument again from the code, and tried attacks on paper. A
suspected break got a test before any fix. Unless a test is named, a conclusion rests on reading.

| read | not read |
| --- | --- |
| `curlew-proof`: layout, witness, rows, prover, verifier, answers, commitment, tags | its word codec |
| `curlew-crypto`: field, extension, sharing, PRG, Merkle trees, signatures, keystore, portable vectors | the AVX-512 code, which existing tests compare with the portable code |
| `curlew-consensus`: execution, proposal checks, vote guard, snapshot download; `curlew-beacon` | Simplex itself, storage, mempool, the rest of sync |
| `curlew-protocol`: ledger, gateway, auditor, follower, draw, certificates; the advice handlers | suspension, pacing, index sets; transport and share store |

## Findings

| | severity | finding | state |
| --- | --- | --- | --- |
| 1 | medium | A repeated session number repeated a payment's shares. | fixed |
| 2 | medium | With 7 to 9 firms, 3 firms exceed the ledger's bound, and privacy was claimed against them. | claim corrected |
| 3 | low | Content tags and advice bind the screening keys, not the parties' fields or the payment id. | open, documented |
| 4 | low | One honest node with a divergent result and `f` Byzantine nodes certify that result. | inherent, documented |
| 5 | low | Ledger nodes that start again without data attest a second key under the same genesis. | open, documented |
| 6 | note | The hint is not in the transcript, although the document said that everything published is. | claim corrected |
| 7 | note | An advice is valid whatever the verdict. A member can choose a repair key that detects nothing. | documented |

**1.** The seed was a PRF of the tags, the session number and the sequence number. Only the ledger
kept those numbers from repeating, since the gateway's index is a cache. On a forged ledger (2) or
one that starts again (5), a gateway with a lost index dealt a resubmitted payment's identical
shares to a second committee. Three firms can then hold 4 or more distinct seats, which gives
the payment. `repeated_session_number_does_not_repeat_the_shares` showed equal commitments on two
ledgers. The seed now includes the session's random nonce, which was already on the ledger. It adds
16 bytes to each payment row of the index.

**2.** `f` is 2 there, so 3 firms hold the beacon key. After fixing 1, I first wrote that privacy no
longer depends on the ledger. That was wrong: a forged header names any policy, and chosen limits
turn each attempt's verdict into a comparison of the amount. Requiring 10 firms would rule out the
7-firm trial cluster, so the security model states the condition instead.

**3.** A temporary test confirmed that (debtor A, debtor agent B, creditor C) and (debtor A, creditor
B, creditor agent C) convert to equal `Payment` values. Under one id the second counts as a
repetition, and one opening verifies for both. The same keys are screened, so no verdict is wrong.
A fix would add a digest of the id and the party fields to `Payment`, the content tag and the root key.

**4.** This is the price of the threshold `f + 1`. A threshold of `n - f` would remove it, but needs
every honest node to hold a share, which this key generation does not give.

**5.** The attestation covers only the network id and the key. It takes the loss of more disks than
the ledger tolerates. A fix would pin the beacon key in the genesis after the first start.

## Refuted attacks

### Proof

| attack | why it fails |
| --- | --- |
| Cancel an error against the outcome in the one-element answer | The outcome is the constant term in ν and is committed; each error has its own power. ν follows the claims. At most 4 × 51 values of ν give a pair of bits. |
| Use the merged U to hide inconsistent shares or answers | The hashes fix each (y, V) before μ. Five or more pairs on U have y and V on cubics separately, so two quorums agree. |
| A collision of the 16-byte answer hash, at 2^64 | Both preimages must give the same V + μ·y, for a μ drawn after the hash. |
| Different hints for different holders | A wrong hint passes a holder's private check with probability 2^-122, and the projection changes with each block. |
| Choose a mask after a challenge | Masks and blinding are in the commitment. Each challenge follows the messages that it must. |
| A digit that is not one-hot | s_k·(k - x) = 0 for every k leaves at most entry x, and x = Σ k·s_k makes it 1. |
| Counterparty out of range, or a split flow | flow_j·(c - j) = 0 for every j, and the flow sums to non-zero limbs. |
| Another limit, or a comparison that wraps | The limbs are non-zero, so L is the table's. Amount, limit and distance are below 2^48. |
| An outcome that is not a bit | The rows force o2. Any other o1 than 0 or 1 is decided as ill-formed. |
| Padding that hides a listed key | Padding is an ordinary key with fingerprint 0, which no policy lists. A member can omit a party; only the advice detects that. |
| A reused mask | 18 round messages, 4 line messages and 2 + 4n claims use 24 + 4n distinct masks, which is what the layout has. The blinding is used only in V. |
| Learn from 3 shares and all 7 answers | y(0) is the outcome, which with 3 shares fixes the cubic y. U then gives V, whose value at 0 is blinded. Salts are hashes of seat keys. |
| Seat 4's masks repeat another stream | They come from seat 4's own key, which expands to nothing else. |
| Move a proof to another position, member or policy | The transcript or the commitment binds each. No literal hash or PRF domain occurs twice outside tests. |

### Key generation and beacon

| attack | why it fails |
| --- | --- |
| A rogue key that cancels the honest dealing | Approval needs valid shares for `f + 1` honest nodes, which determine the polynomial. Masks are bound to the dealer's index, so honest ciphertexts are useless: `dealing_copied_from_another_dealer_gets_no_approval`. |
| Bias the key | Possible by choosing a dealing or approvals last, but an honest summand stays secret and signatures are unique. |
| Block the key | The `n - f` honest dealings get every honest approval. A selected set leaves `n - 2f ≥ f + 1` honest holders. |
| Deal in another node's name | Voters check that the header's proposer is the view's leader. Only a dealer's first dealing counts. |
| Crash a node with a malformed dealing or share | Only dealings that an honest node decoded are combined. Point decoding checks the subgroup. |
| Predict or grind a beacon | Honest shares follow finalization. The verifier accepts one encoding of the one signature. |
| Make an honest node sign two results | It signs only descendants of its executed block. Replay signs nothing, and a snapshot needs `f + 1` reports. |

### Protocol

| attack | why it fails |
| --- | --- |
| Conflicting certificates | One proof root is accepted per batch. Honest holders vote only under it and agree, and 3 seats make no verdict. |
| Claim 7 acknowledgements with 6 | That count needs a certified `closed` event without a missing seat. |
| A second leaf, event or vote under one root | Roots bind the leaf count, and paths follow from the index. |
| Split ledger nodes by batch verification | Single and batch checks both follow ZIP 215. The coefficients hash every claim, and a failed batch is checked singly. |
| Accept a payment twice | A sequence number is ordered once, an opening voids earlier sessions, and admission waits for their batches to close. |
| Replay an opening to stop a gateway | An earlier run never signed a number above the one that the current run opens. |
| An advice for other shares | The receiver recomputes all 7 share hashes and checks sender, receiver, terms and acceptance. |

## Second review: the shorter proof

Another model, which wrote none of the code, reviewed what changed between commits ac03124 and f2a50ab. The
same review's part on [authenticators and the new MPC](custody-review.md#second-review-authenticators-and-wide-lanes)
found one break. I found none here. The counts of masks and the hint's lifetime in the tables above are
those of the earlier proof.

| read | not read |
| --- | --- |
| `curlew-proof`, from the witness to the evaluation, with the hidden words and the opening | its codec, holdings and retained shares |
| `curlew-crypto`: block hashes, Merkle trees, all vector forms, batch signatures | the machine code, and `blake3` itself |
| the auditor's answers and relays, the gateway's votes and key derivation | the other changes to the gateway, the ledger, the follower and the transport; operator reads |
| the store's attachments, item encoding and erased files | the rest of the vault's rewrite |

### Refuted attacks

| attack | why it fails |
| --- | --- |
| Move a remainder between keys under the one quotient | H and the remainders precede ρ, so the errors of each fingerprint sum to 0. The pair rows make them equal. λ follows the values q. |
| A false comparison with the 24-bit distance | If the high limbs differ, h is 0. If they are equal and h is 0, then σ = 0, which is not ±(d + 1). Limits are capped at 2^48 - 1. |
| Give seats 1 to 3 another query | Four honest holders include one of the seats 4 to 7, and its leaf has the digest and every element of the query. |
| Learn a holder's hint weights over a policy version | Only an accepted wrong hint would tell anything. The weights come from that holder's keystore. |
| Two inputs for one unpadded hash | Each of the 8 domains has one layout. Its length follows from the policy, the size class and the seat, which the commitment and the path bind. |
| Extend a hash | No use accepts a longer input, and no hash serves as a MAC. The root key is never sent. |
| Pass a node as a leaf | Nodes have their own domain, and a tree's shape follows from the leaf count, which is 7 or is in the root. |
| Test a guess of the 61-bit group key offline, with the advice and 3 shares | Each public value that depends on it has a seat key or the blinding as its salt. |
| Get an answer for an unaccepted transaction | Relays and replies both send only what is accepted under the holder's own proof root. A relay sees only what its firm's seat sees. |
| Get a verdict from queued votes | Their tally is a copy that sets only the time of the signature check. |
| Repeat a nonce through attachments | Each has its own key, from a nonce that encrypts nothing else. A recycled file gets a new segment key. |
| Read a flow after its erasure | Once the segment is erased, the attachment's only key is under the row's leaf of the flow key tree. |

Resharing does not use seeded shares: every dealing is explicit and freshly drawn.

**`hash_many`.** A stripe is one BLAKE3 chunk of whole blocks with the root flag, so each result is a standard
hash, which a test confirms for the processor that runs it. The call needs no unsafe code here. By
[the author's figures](proof-size.md) it saves 0.83 µs for each of 8 hashes, about 6% of the proof's time. I kept
it. The price is an exact version in the manifest, and `blake3::hash` can replace it without a change of format.

### Mutations

Each was behind an environment variable in a temporary build, and ran against its own crate's tests. The test of
the format fails for nearly any change, so it does not count.

| mutation | test that fails |
| --- | --- |
| the hint is not checked | `query_that_does_not_follow_from_the_messages_is_rejected_by_the_seats_4_to_7` |
| all holders have the same hint weights | new: `hint_that_passes_one_holders_check_fails_that_of_another` |
| the leaf omits the query | `leaf_binds_each_element_of_the_query_apart_from_the_answers` |
| the leaf omits the answer hashes | `any_flipped_byte_of_a_share_is_rejected_or_changes_the_leaf` |
| the transcript takes only the first block of a message | new: `digest_depends_on_each_message_and_claim` |
| λ is 1 | `quotient_value_that_cancels_under_the_row_weights_is_ill_formed` |
| no pair rows | `remainder_moved_between_copies_of_a_listed_key_is_ill_formed` |
| no row h · Δhi = 0 | `low_limbs_do_not_decide_when_the_high_limbs_differ` |
| V omits the trailers | `exactly_the_seats_with_inconsistent_shares_reject` |
| V has no blinding | `opening_and_three_shares_reveal_no_hidden_word` |
| the hidden digest omits the key, or the share | new: `hidden_digest_depends_on_each_byte_of_the_key_and_of_the_share` |
| the opening reveals the answers' salts | none; it is harmless, since the receiver can compute every answer |
| a request is answered before the acceptance | `holder_gets_no_answer_before_the_acceptance` |
| anyone's request is answered | `only_a_holder_gets_an_answer` |
| votes are not verified, or count while they are queued | `votes_bind_network_position_proof_root_and_policy_version` |
| attachment keys are zero, ignore the offset, or share the item's nonce | new: `each_attachment_has_a_key_of_its_own_that_no_ciphertext_reveals` |

The fuzz targets compile against these interfaces. I did not run them, and did not examine side channels.
