# The field and its vector operations

[proof-size.md](proof-size.md) has the later changes to the hashes and the kernels.

## Problem

The main-path proof is the system's largest CPU cost, and most of it is inner products and hashing
of field vectors. The field decides both the time of a product and the size of every share.

## Choice of field

The prototype compared four fields with the same proof. These are its figures, not repeated here;
cost is microseconds plus kilobytes, for a portable and a native build.

| Field | KB per transaction | Cost |
| --- | --- | --- |
| 2^61 - 1, challenges in its quadratic extension | 30.5 | 239 / 274 |
| Goldilocks | 30.5 | 287 / 247 |
| 2^127 - 1 | 40.4 | 321 / 304 |
| 31 bits with SIMD (estimated) | 31 | 430 / 190 |

We kept 2^61 - 1. It holds a 48-bit amount in one word, 32 extension products fit in a `u128` before
a reduction, and multiplication by a power of two is a rotation. The price is a flow of two limbs.

## Roofline

A chain of dependent multiplications put the clock at about 2.7 GHz. Best times of single operations:

| Operation | Time |
| --- | --- |
| SHA-256, long input | 46 ns a block |
| SHA-256, one block with setup and padding | 85 ns |
| extension inner product, length 512 / 64 / 8 | 384 / 49 / 11 ns |
| word inner product, length 96 / 7 | 42 / 12 ns |
| extension multiplication, latency | 13 ns |
| AES-256 expansion of 402 words | 505 ns, of which 111 ns is setup |
| pack / unpack 402 words | 110 / 96 ns |

A word product is 7 IFMA instructions for 8 lanes. At 2 instructions a cycle, an extension product
takes 1.75 cycles; the inner product reaches 2.0.

By count, a transaction (2 keys, 40 members, 90,000 listed keys) hashes about 730 blocks (34 µs),
takes about 12,000 extension and 5,000 word products (11 µs) and expands 9 shares (5 µs). That is
a floor of 50 µs. The best batch that we saw took 104 µs. The rest is spread thin: no symbol outside
hashing and inner products has more than 5% of the profile.

## Changes, one at a time

Microseconds per transaction. The binaries ran alternately, 7 times each, on a shared machine with a
load of 15 to 30. The same binary runs up to 1.6 times slower when the machine is busy, so
differences under about 10% are not resolved.

| Version | Median | Range of runs | Best batch |
| --- | --- | --- | --- |
| scalar (commit ae7cb26) | 294 | 262 to 314 | 193 |
| IFMA inner products | 244 | 167 to 252 | 162 |
| IFMA scaling and elementwise products | 210 | 179 to 218 | 153 |
| per-digit weights instead of 512; exact-size vectors | 187 | 161 to 193 | 134 |
| one-hot vectors used without rebuilding entry 0 | 189 | 161 to 197 | 132 |
| a cubic evaluated at one seat instead of all 7 | 166 | 158 to 187 | 149 |
| extrapolation and masking loops compiled for AVX-512 | 160 | 127 to 188 | 123 |
| AVX-512 packing | 174 | 155 to 189 | 128 |
| the benchmark reuses its output buffers (no product change) | 134 | 110 to 168 | 104 |
| BLAKE3 for share hashes | 145 | 113 to 170 | 110 |
| the last version with IFMA detection forced off | 212 | 177 to 247 | 150 |

The four middle steps are inside the noise end to end. Profiles show what they removed: verdicts fell
from 7.4 to 5.1 µs with the single-seat evaluation, extrapolation from 2.0% to about 0.5%, and
packing with unpacking from 4.6% to between 2.7% and 3.8%. The one-hot change has no measurable gain
and stays because it is less code. The block challenge fell from 357 to 163 µs with the first step.

## Wrong guesses and failures

- **I estimated 65 µs for the scalar version; it took 187 to 300.** I counted multiplier throughput
  and left out reductions, the latency of dependent products, and 40 ns of overhead per hash.
- **`ArrayVec` was slower than `Vec`.** Sized for 12 keys, a column is 3 KB, and moves copied all of
  it. `memmove` fell from 7.4% to 4.1% of the profile with exact-size vectors. The allocator now
  takes about 5%.
- **Interleaving SHA-256 streams gains nothing.** I expected out-of-order execution to overlap two
  hashers that are fed alternately. For 3,066 bytes: one stream 2.58 µs, two 2.56, three 2.73.
  `aws-lc-rs` took 2.56 µs, the same as `sha2`.
- **BLAKE3 is slower than SHA-256 at the sizes that shares have, unless it is padded.** It only uses
  parallel lanes for whole groups of 1 KiB chunks.

  | Bytes | 3,066 | 4,096 | 6,000 | 8,192 | 33,000 |
  | --- | --- | --- | --- | --- | --- |
  | SHA-256 (µs) | 2.5 | 3.2 | 4.8 | 6.5 | 26.5 |
  | BLAKE3 (µs) | 4.6 | 2.4 | 6.7 | 2.7 | 6.4 |

  With zero padding to a power of two, or to a multiple of 8 KiB, it ties or wins. End to end
  (medians, SHA-256 then BLAKE3): 134 and 136 µs for 2 keys, 222 and 218 for 6, 342 and 311 for 12,
  538 and 451 for 12 keys with 1,000,000 listed. We took it for the large cases. It is a second hash
  function, and it was not measured on a processor without AVX-512.
- **The first benchmark measured page faults.** Fresh output buffers for each batch cost about
  20 µs per transaction with glibc's allocator. A node that does not reuse its buffers pays that.

## Not tried

- A transcript on the bare SHA-256 compression function would save an estimated 6 µs, but is no
  longer a standard hash.
- Verifying 8 shares at once, one per lane, would remove the horizontal sums and the latency-bound
  scalar chains, and would allow multi-buffer hashing. It needs a batch interface and a second form
  of the circuit, and is the most likely way to get near the floor.
- We wrote the kernels with `std::arch` and did not evaluate multiversioning libraries. Unsafe code
  is three blocks in `vector/ifma.rs`: the call after detection, a masked load and a masked store.
