# Dates, currencies and times in listings

"All violations of this member on this day" could not be asked. A transaction's terms were only in its submission, which
followers never download, and no block had a time.

## Dates and currencies

| option | cost | decision |
| --- | --- | --- |
| read the submissions on demand | a download of about 70 bytes for every transaction of the range, for each query | rejected |
| one value for each batch | wrong: the sample traffic mixes currencies in most batches | rejected |
| an event for each batch | one more Merkle leaf for each batch, at every follower | rejected |
| one event for each block, with a dictionary and packed indices for each batch | 8 bytes for a uniform batch; 2 bits a transaction with 4 currencies | chosen |

The sizes follow from the encoding; the rejected options were not built. Segments already hold each position's terms beside its
commitment, so they store only the time, once for each block. The same path gives the payments of release 0.1.0 their dates.

The index keeps one range of positions for each date, rounded up to 4,096 so that few blocks rewrite it. Filters run on the
batches' bitmaps. One member's 2,013 violations of one day among 200,000 payments took 0.08 s, and the whole listing 0.66 s.

A page downloads at most 16 chunks, since a quiet network has a few payments in each and every chunk is a round trip. The
simulator had assumed that one page holds everything, and five of its tests failed until it followed `next`.

## Time

The attested time moved once a day, and ledger time stands still during an outage. An attestation every few seconds would
add blocks to an idle ledger. Instead the ledger advances each firm's last attestation by ledger time and takes the median,
and a node attests again only when that is more than 3 s from its clock. No rule uses this estimate.

## The reason of a daily fail

`missing_statement` is a mark, read from the plan of the closing checkpoint. At first it added the two columns of marks to CSV, as
other marks do. Four tests that compare the header failed, as a user's script would have, so now only tables and JSON show it.

## Times of queries and advices

The figures date from commits ab59f5dc and 2e048603: a development build with 7 auditors, 2 members and 200,000 stored payments, on a 32-core machine that was busy with other
work. Each time is the worst of three runs of the whole command against one gateway. With 3 gateway processes for
each member, and twice the other load, the compact advices took 6.2 s to verify in one run.

| command | items | time, s | time for one item, s |
| --- | --- | --- | --- |
| `verdicts --member --date --failed` | 2,013 of 200,000 | 0.08 | |
| `lookup` | 100,000 | 1.2 | 0.10 |
| `certificate --from --to` | 1,000 | 5.1 | 0.08 |
| `verify` | 1,000 | 1.8 | |
| `advice create --all --compact` | 100,000 of 1.8 KB | 5.0 | 0.09 |
| `advice verify`, compact | 100,000 | 3.5 | 0.09 |
| `advice create --all` | 1,000 of 20 KB | 4.3 | |
| `advice verify`, with certificates | 1,000 | 2.3 | |
