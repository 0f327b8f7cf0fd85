# The surge: old and new code on the same machines

## The questions

1. Where does the time of the ten large nodes go at `dd6e3e5e`? The [last profiles](surge-repeated.md) are of `7bf8f4ca`, before the release,
   the buffers, the witnesses and the drains were changed. One machine can make one relay large with synthetic load, but not the event: 350,000 real
   clients need 150 cores. Work that was chosen from small profiles did not carry over last time.
2. How much faster than `013c8072` is the code after that work, on the same machines? Runs on different machines cannot tell code from hardware.

The layout of `docs/scale.md`, with 36 machines and 258 cores, is the smallest that is known to carry the event.
