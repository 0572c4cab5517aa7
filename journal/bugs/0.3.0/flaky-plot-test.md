# The test of the web page's plots failed now and then

**Found by** CI, which gave only the test's name. A model developer reproduced it in 1 of 80 runs on a loaded machine: "the latency plot is flat".

**Cause.** The test selected a line's element and measured it in two calls to the browser. The page replaces that element each second, and a removed one has the height 0.
In a probe of 16 runs, 88 of 10,870 measurements gave 0, and each of those was of a removed element. The same race could let the tests of an idle plot pass wrongly.

The test also assumed that 3 s of load give two different median latencies. In the probe, 4 of the 5 medians of one run were equal, and a gateway that is paused for a second measures nothing for 2 s more.

**Fix.** `measurePlotHeight` selects and measures in one call. The test repeats the load until the gateway's own series has two different medians, and then makes the same assertions.
The page is unchanged.

**Test.** "plots fill under load, and totals equal the listing" in `page.test.js`.
