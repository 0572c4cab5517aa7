# Costs that all roles share

This continues [link-cost.md](link-cost.md) and [auditor-cost.md](auditor-cost.md).

## Scheduling

Wake-ups took about 78 of a payment's 1,230 µs at 20,000/s and a round trip of 30 ms, on 32 idle AMD EPYC vCPUs. One run of 130 s switched all nodes to `SCHED_BATCH`
in a random half of its windows of 2 s. That saved 55 µs with a standard error of 14, and 12,000 of about 98,000 context switches a second. The p50 was 60 ms lower, with an error of 47.
