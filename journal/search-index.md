# The search index

**Problem.** With a million messages, `history --limit 50` sorted all rows, and `search` decoded and case-folded each: 1.2 s and 4.1 s on an idle machine,
against a target of 200 ms. An index had to give the same results for any substring, one character included, and keep no text of a deleted message.

All figures here are from a 32-core machine at a load average of 40 to 175, with texts of 80 bytes on average. They are single runs unless they have a range.

## Options

| Option | Result |
|---|---|
| FTS5 with trigrams, no content, and `secure-delete` | Measured on 100,000 messages, as a trial outside the product: 91 bytes and 16 µs per message in bulk. A commit of one message took 1.6 ms of CPU, against 0.36 ms for one small row, and a deletion 13 ms. It answers no query of fewer than three characters. Rejected. |
| Bit-sliced signatures of n-grams | Not built. A query would read a few MB, but a deletion would rewrite about 150 pages. |
| Blocks of folded text, copied to the heap and scanned with `bytes.Index` | 194 ms in the store and 250 to 430 ms for the command. The guess had been 120. Allocation and collection took over a third. |
| The same, scanned in SQLite's buffer by an SQL function, for the query's rarest byte | **Chosen:** 79 ms in the store, of which 40% is `pread`. The two changes were not measured apart. |
| A Bloom filter before each block | Not built. It helps rare words only, and a word in one message of 1,000 is in most blocks. |

A block has the texts of 1,024 consecutive IDs, and is written when it is complete. The newest messages have no block, and are read as rows.
The blocks yield only candidates: the ordinary query then filters, orders and verifies them, so the index cannot add a wrong result.
Each block has bounds on its messages' sort times. With a limit, a search visits the blocks in that order and stops early, so a common term is cheap, also if it is common only in old messages.

A deletion overwrites its entry with padding of the same length, so that SQLite writes one page of the block. The length stays visible until half of the block is padding.
A guard of 4 KiB keeps the text in overflow pages, which SQLite never moves. The test on the files' bytes also found that the table of messages itself [kept some deleted texts](bugs/moved-rows.md).

## Gains and costs

`BenchmarkCommands` with a million messages, three runs of each commit, which started at the same time on 4 cores each:

| | `ba5206b5` | `10fdd617` |
|---|---|---|
| `history --limit 50`, by an index across chats | 2,010 to 2,324 ms | 22 to 32 ms |
| `search`, no match | 6,861 to 7,845 ms | 162 to 278 ms |
| `search`, 1,000 matches | 6,646 to 7,252 ms | 163 to 203 ms |
| `search e --limit 50` | 1,994 to 2,448 ms | 30 to 47 ms |
| Profile | 545 MiB | 652 MiB |
| `backup`, CPU | 6.5 to 6.9 s | 8.0 to 8.5 s |
| `restore`, CPU | 5.6 to 5.9 s | 6.4 to 6.8 s |
| `message delete`, CPU | 21 to 28 ms | 29 to 32 ms |
| CPU to store one message, in runs at different times | 349 to 485 µs | 305 to 379 µs |

The last row shows only that the cost is within the noise. The upgrade of such a profile took 6 to 9 s, and 15 s with Cyrillic text.
On English text, nine searches and four listings printed the same bytes as `e8142287`.

Listings also summarized all deliveries between their first and last ID, which is most of a profile for a search. They now name their messages.

## What remains

A search without matches is linear in the text. Cyrillic texts of the same length have nearly twice the bytes, and took 150 to 245 ms.
Each printed match costs about 25 µs, so 11,000 matches took 370 to 430 ms. `inbox` and `history` without a limit are unchanged:
they print every message, and the SQLite driver takes about 4 µs for a row.
