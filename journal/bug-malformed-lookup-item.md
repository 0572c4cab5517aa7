# One malformed id failed an array of lookups

**Found by** a model tester of the clients. A `null` or a number in `POST /v1/payments/lookup` got 400 for the whole array, although its items are independent.

**Cause.** The route parsed the body as one list of strings.

**Fix.** It uses the parser of the advice endpoints.

**Test.** `malformed_item_of_a_lookup_affects_only_itself`, seen to fail without the fix. It has no cost.
