# Old copies, and commands that give up a node

**Problem.** Nine known issues had two causes. `node replace` and `continue` judged the remaining nodes by reports that can be a minute old, or by nothing
if one of them led. And no disk can show that it is an old copy.

## Commands

`replace` and `detach` now read the whole store first, and refuse without `--accept-loss`. With a leader among the remaining nodes, only its store is
read, since it has every confirmed write. `continue` reads no blobs: it locks no node out, so the third can still repair them, and the scrub of a large store would
prolong an outage. On real processes, a message that was intact only on the third node was deferred (`UNAVAILABLE`) after `continue`, and whole once that node had returned, also through a snapshot.

`detach` at first needed the flag only for damage that it found. A test killed the leader, confirmed three messages on the other two nodes, and detached the former leader: the command
succeeded, and the messages were gone. No single node can show that it has the last writes, so it now always needs the flag.

## Two incomplete nodes

| Option | Result |
|---|---|
| Wait for the operator | Stops a relay that has served until now, and whose lost writes nobody can bring back. |
| Each node counts the incomplete answers that it has | An answer stays after its node has caught up, so two disks that are replaced in turn look like a loss. |
| **An incomplete node compares a fresh answer with its own state, and the next leader records the loss** | Chosen. It also covers `--accept-loss`, since the missing or new node counts as empty. |

At first the node closed both inbound streams to spread its suspicion. Two empty nodes would then have made each other greet again without end, so it closes only the third's.

## A founder from during the growth

Waiting for both peers, as every other node does, would have stopped a relay that restarts while only one new node has joined, which
`TestGrowingRelayRestartsAloneAndCanCancel` forbids. An empty store cannot tell "never copied" from "wiped", but `cluster.json` outlives the store, and now says which it is.
A machine that joins again from its old join file still looks new.

## A read error at the start

Starting with an empty stand-in store would let the peers elect without this node, although the error may be transient and its copy the only one. So it first
asks both peers whether they are complete. If not, it exits as before, and its supervisor tries again.

## Witnesses

The generation is committed before it is published, so only an old store can be behind its witnesses.

- **Only one-node relays are refused.** With a cluster ID in the record, the trial start of a backup would have stopped the real three nodes at their next election.
- **The file `vostok-restored-DOMAIN` stays.** The first relay of a network has no witness, and would have lost a protection that it had.
- **The key includes the domain.** The first version derived it from the DKIM key alone. The simulated relays share one, so each took the others' generations for its own, and
  seven tests of lossless crashes saw repeated mail.
- **The check blocks the start, for at most 2 s.** In the background it would come too late to skip UIDs. A new store, and an election, wait for nobody.

A relay that reaches no witness still serves, because the alternative makes every start depend on other operators.

### What a test on real processes changed

| Observation | Change |
|---|---|
| One paused witness of three delayed each start from 0.15 s to 2.15 s. | The check ends at the first witness that is not behind the store. A majority would still wait for the second of two. |
| An old copy that started while its witnesses were down overwrote their greater generation when they returned, and went on reusing UIDs. | The relay restarts its services with the skip. That also covers a witness that the shorter check has not waited for. |
| Three nodes that were all rolled back overwrote the greater generation too. | The leader restarts its services in the same way. A former leader meets its successor's generation, but cannot commit the skip. |
| A reinstalled relay that kept the DKIM key of three former nodes stopped as their old copy. | A store without accounts and without a generation overwrites the record. It has no old data, and a new key would evade the witnesses anyway. |
| A backup from before `relay minimize` had no seal, and accepted mail that nobody would fetch. | The record says whether the relay is minimal, and a one-node copy that finds a newer such record seals itself. At first that also sealed an original whose seal the operator had deleted, so the file `was-minimized` now outlives the seal. |
