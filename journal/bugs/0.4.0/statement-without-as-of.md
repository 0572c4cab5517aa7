# A delayed statement without `as_of` replaced its correction

The opening time of a connection ordered such requests, and a proxy that terminates TLS opens new ones. Nothing else in the request
tells a delayed copy from a correction, so `as_of` is now mandatory.

That deleted the clocks in `RequestTime`, the closing of a connection after each statement, the placeholders that recorded early refusals,
the field `final`, and the recency check for repeated statements. A gateway keeps one position for each repeated statement, which requests
with `as_of` need too.
