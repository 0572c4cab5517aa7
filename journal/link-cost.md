# What a message costs

## TLS records

An own record layer is in [experiments](../experiments/tls-records), and not in the product.
