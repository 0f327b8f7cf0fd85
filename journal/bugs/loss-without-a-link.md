# A loss at a relay without a link was never repeated

- **Found by:** an independent test of restores.
- **Showed as:** Behind a proxy that ends TLS, or with a distrusted certificate, lost chat showed as delivered. The first link then repeated fetched chat.
- **Cause:** IDs and queries needed a link.
- **Fix:** `/mxdeliv` carries the IDs, and `/mxquery` takes queries.
- **Test:** `TestLossAtARelayWithoutALinkIsRepeated`, `TestFirstLinkRepeatsNoEarlierChat`.
- **Cost:** One more request per batch without a link.
