# One malformed id failed an array of lookups

**Found by** a model tester of the clients. A `null` or a number in `POST /v1/payments/lookup` got 400 for the whole array, although its items are independent.

**Cause.** The route parsed the body as one list of strings.

**Fix.** It uses the parser of the advice endpoints.

**Test.** `malformed_item_of_a_lookup_affects_only_itself`, seen to fail without the fix. It has no cost.

**A flaw of that fix.** Another model tester found that more than 4,096 items with a `null` got 400 instead of 413, because the parser dropped the error of its second pass.
It now returns that error. The test is `oversized_lookup_with_a_malformed_item_is_too_large`, seen to fail without the fix.
