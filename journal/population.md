# A population that no host stores

## Problem

The full event has 2 million users with 400 contacts each: 800 million contact entries, or 3.2 GB as 32-bit indexes. Up to 1,000 hosts must agree on them without a coordinator, and each host should spend time and memory only on its own share. The contacts must be mutual, because a recipient's host has to know who owes it an update without asking the sender's host. Their counts must be log-normal with some at 5,000, and clustered.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Generate the graph once and copy it | 3.2 GB per host, and a step that someone must run first. |
| Each user draws contacts from a hash of their index | Not mutual: finding who lists a user means scanning all 2 million. |
| Hash each pair against a threshold (Chung-Lu) | Mutual, but listing one user's contacts takes 2 million hashes. |
| Configuration model, with the edge ends paired by a keyed permutation | Mutual and proportional to the degree, but duplicate edges cannot be seen locally. A user with 5,000 contacts among 29,000 would lose a visible share of them. |
| **Lift of a small multigraph** | Chosen. |

Users form a matrix with 1,000 columns. A random multigraph on the columns has the requested degrees, and each of its edges carries a row offset. The edge (a, b, k) joins user (r, a) to user (r + k, b) in every row r. The multigraph is the same size for 29,000 users and for 2 million, and duplicates are rejected while it is built. Edges with one fixed offset per pair of columns form the clusters.

| At 2 million users, on a busy 32-core machine | Time |
|---|---|
| Building the population | 172 to 254 ms |
| Listing who owes one user an update | 64 to 73 µs |

The price is symmetry: every row has the same degrees and the same shape of neighbourhood, and there are only 1,000 distinct degrees. Relays see none of it, because which relay a contact is on, who is online, who moves when and where, and all keys are drawn per user.

## What failed

The first version shuffled all edge ends, paired them, and reshuffled the rejected pairs up to 40 times. No user who was asked to have 6,000 contacts got above 5,900, which a test of the limit of 5,000 noticed. The rejected ends belong mostly to the heavy columns, so after a few rounds they can only be paired with each other. Now the columns choose in order of falling degree, and a test holds the mean and the highest degree of `flood` to within 0.1%.

## Chat

A schedule per sender would make a recipient's host derive the whole schedule of each of its 400 contacts. Each ordered pair has its own Poisson process instead, so both ends derive it from the two indexes. Chat is restricted to pairs who are eligible for each other, because a message refreshes a last-seen time and would otherwise change who is owed an update.
