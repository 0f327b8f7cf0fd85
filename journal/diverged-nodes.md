# A disk that returns with lost writes

Two nodes can serve without a proof that they have every confirmed write: after `node continue`, after `node replace --accept-loss`, and after two disks were lost. The disk with the missing writes can return later, also as an image. It has applied entries that the relay has replaced, and Raft cannot notice, because the survivors reuse their terms.

## Options

None of the rejected ones was built.

| Option | Why not |
|---|---|
| Change the secret at `continue --accept-loss` | It misses losses that no command causes, and images, whose `cluster.json` is current |
| A row with the identity of the last loss, compared in the greeting | The row exists only after the new leader's first commit, and the disk can connect before. After a `continue` that lost nothing, the third node would either be trusted wrongly or copy the whole store, and give up blobs that only it has intact. |
| Stop the returning node with an error | Safe, but the operator has been told to start it |
| **Skip terms, and compare each append with the committed entry** | Chosen. It needs no stored lineage, and acts only on a real contradiction. |

## Why the comparison is enough

Once terms are not reused, equal terms and indexes mean equal entries again. Terms never fall within a log. So if the leader lacks a node's committed entry, its probes must name a position with an earlier term at or after that index, or a later term at or before it, before any can match.

The new term is the Unix time, or 1,000 more than the highest known term. A fixed step would give two losses the same terms if the second starts from a disk that has missed the first. A random step could give the lost history the higher term, and it would then win an election.

An independent test ran `node continue` beside the diverged node itself. The command succeeded, but that node then dropped its store and waited for the absent one again. It now keeps the operator's answer if it has committed nothing since (`TestContinueBesideADivergedNodeServes`).

## Not covered

- Two disks that are both replaced by older images, beside a lagging third node, show nothing, so no term is skipped.
- Until its first append, a diverged node can answer a request for a damaged blob with another blob of the same ID.
