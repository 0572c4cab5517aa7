# The API port served `/metrics` without a token (P37)

**Found by** a model tester, in the part "privacy and access".

**Symptom.** A client without a token polled `curlew_http_wire_bytes_total` of each gateway. On a quiet network it got 30 of 30 receivers, and the lengths of the amounts.

**Cause.** `serve` merged the whole monitoring router outside the token check. The security model's remedy, a management network, covers only the monitoring port.

**Fix.** `/metrics` on the API port needs an API token. A viewer token does not open it. `/health` and `/ready` stay open for load balancers; neither depends on a request.

**Options.** Removing the path would have broken `Client::get_metrics`, which already sends its token. Removing only the byte counter leaves the counts of responses and connections, which show the same receiver.

**Cost.** A scrape of the API port needs a token.

**Test.** `revocation::metrics_need_an_api_token` of curlew-http.
