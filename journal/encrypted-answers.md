# Encrypted answers

## Problem

A holder waited for 9 receipts, then sent its answers, and then waited for 3 others. A trace on 17 machines put that last
hop at 21 ms of 299. It cannot simply come earlier: two firms that learn an outcome before they acknowledge can refuse by outcome.

## Options

| option | verdict |
| --- | --- |
| answer after seeing 6 acknowledgements | It computes the outcome of a transaction whose seventh seat is never verified. Not built. |
| the dealer releases a key | 960 more messages a block. Not built. |
| holders vote on a masked outcome | It saves a further hop, but changes the proof and the certificate. Not built. |
| holders encrypt, and witnesses hold shares of a key for each batch | Built (002a2ea). |
| the same with one key for a report's batches of a lane | Chosen. |

The threshold of the key is the quorum of receipts, and a share leaves only after the witness's log write. A key is thus
known only when every transaction under it is certain to be accepted. Plain answers still follow, so a false share or a
member with a stuck batch costs the gain and nothing else.

## Numbers

With a key for each batch and 60,000-byte packets, evaluation fell from 23 to 7 ms. With 1,500-byte packets it stayed at 20 to 31, and
alternating turns showed no gain: medians of 306, 349, 351 and 365 ms against 335, 352, 355 and 330 without. Each receipt had grown by 8 KB.
The wrong guess was that those bytes were free.

With one key, evaluation took 8 ms with 1,500-byte packets, although 37% of the shares still needed plain answers on those busy
hosts. At 20,000/s, alternating turns gave medians of 280, 255 and 242 ms against 291, 268 and 251.
