# Floods of requests at the limits took over 1 GB and over 30 s (K51, the rest of P42)

**Found by** a model developer's floods. [This script](floods.py.txt) sends 64 requests at once for each of 8 kinds of body and 5 routes, while another client submits 5 payments a second.

| cause | fix |
| --- | --- |
| The keys of one payment of 60 KB take about a second, but its body counted as 1 ms. So 64 of them occupied the threads of the shortest requests. One of 8 KB ran on the event loop. | Each payment has an estimate from the lengths of its values, and first moves its request to the level that this reaches. |
| A request that needed minutes was refused only after 20 s. | It is refused once its fastest slice shows that it cannot finish. Keys get 5 s. |
| It could wait 5 s on each of two levels. | It waits 3 s in all. |
| A body counted as the larger of its length and a quarter of its values, which was a sixth of the memory at worst. Derived keys and payments did not count, and advices and lookups released their reservation after the parsing. | The body and half of its values, payments and keys count, for as long as they live. The limit is 160 MiB instead of 256. |

**Measured** with debug builds, one run each. The machine was overloaded in both, and more so before, so the times overstate the gain.

| | before | after |
| --- | --- | --- |
| peak resident size | 1,354 MB | 975 MB over all 40 floods in a row; 744 MB before the ordinary payments |
| slowest request, 64 of one 60 KB payment | 37 s | 5.1 s |
| slowest request, long bodies | 41 s | 8.6 s, and 12 to 15 s for 4,096 payments with 1,000 keys each, which took 5 s in an earlier run |
| longest wait of the other client | 27 s, with 503s | 3.5 s, without an error |

**Wrong guess.** The first version counted only keys. Ordinary arrays of 4,096 payments then took the gateway to 1,250 MB, because each validated payment takes about 3 KB.

**Options.** A bound on the keys in the derivation would stop earlier, but a payment of member version 3 may have any number, and repeated words would still be slow. A projection from the mean pace would refuse an ordinary request after one pause of the host.

**Cost.** About 25 arrays of 4,096 payments are validated at once, and further ones get 429. A small request whose values have over about 300 bytes beyond their first 25 leaves the event loop.

**Not fixed.** The script exits with 1, because it allows a request 10 s. 4,096 advices with certificates end at their timeout of 10 s, with the results so far. A request for advices derives its keys again for each opening.

**Tests.** `parsed_values_and_derived_keys_count_as_memory`, `long_item_occupies_no_thread_of_an_early_level`, `request_that_would_exceed_its_time_fails_after_its_first_items` and `pause_in_one_slice_does_not_raise_the_projection`.
