# The surge on 1,000 machines

## The question

Do the promises hold when each relay is alone on a small machine, and machines really disappear? And where does the time of the whole event go?

One machine cannot answer either. Its 1,000 host processes carried 4,000 users, a five-hundredth of the event, shared one kernel and one disk, and were lost only when a script chose. The last whole surge ran before deliveries had IDs, on 36 machines, with 42 small relays on each of seven.

The layout is that of docs/scale.md: 694 machines with users and 296 with one relay, each of one core, and ten of four cores. The budget pays for 58 minutes of that, start included, so there is one attempt.
