# Four kinds of request exceed the memory limit

**Found by** an independent tester (a model). Each used memory before it was charged, or more than it was charged. The peaks are those of one run with a limit of 1,024 MiB; the earlier ones are the tester's.

| Request | Before | Fix | After | Test |
|---|---|---|---|---|
| 1,600 headers of 17,000 fields | 1,550 MiB | Past 64 fields a header takes a reservation before more is parsed; 2,048 is the limit | 116 MiB | `TestHeaderFieldsAreChargedAndBounded` |
| 16 MiB of `[0,0,...]` | 1,204 MiB | JSON values are counted, bounded and charged before decoding | 65 MiB | `TestBodyWithTooManyValuesIsRefusedBeforeItIsDecoded` |
| A listing of 30 large uploads | 2,337 MiB | The groups' size is reserved first, and the listing ends at what a client would read | 211 MiB | `TestListingOfGroupsIsBounded` |
| 100 unfinished record frames | 1,648 MiB | A reservation precedes the read | 76 MiB | `TestLargePeerRequestIsChargedBeforeItIsRead` |

Input was metered below TLS, where fields cannot be counted. A lower allowance of bytes there would also charge every ordinary POST, whose body shares a record with its header, to the strangers' share. net/http passes links, IMAP and SMTP on only as a `*tls.Conn`, so the listener now completes the handshake, and wraps only HTTP.

**Cost.** One short goroutine per HTTPS connection, and one pass over each JSON body. Neither was measured.
