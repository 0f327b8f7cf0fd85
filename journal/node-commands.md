# Node commands and certificates

## The problem

One typing error could take a three-node relay down or split it: `replace` removed a running
node that the majority needed, `detach` succeeded beside two running peers, and `grow` took port
74000 and could not be undone. A replaced machine came back by editing one number in its file.
`relay run` without `--network` dereferenced a nil network, so no test had ever started a relay
the way an operator does.

## Replaced machines

| Option | Verdict |
|---|---|
| Accept a higher generation only from a third node | The old machine knows the secret, so it can claim to be that node. |
| A key for each machine | Right, but needs a new file format, and a migration in which the old machine takes part. |
| **Change the shared secret at each replacement** | Chosen. The format stays at version 1. |

The change must survive a crash between the two remaining nodes' writes. The third node first
stores the new secret as its next one, and switches when it sees a peer use it. The first idea,
to switch when a client presents the new key, cannot work: in TLS 1.3 the client sees the
server's old certificate first, and hangs up. The switch therefore happens on the dialling side.

It costs one thing: `replace` needs the third node to run. With two nodes lost, replacing both
reused UIDs in silence, so that case belongs to `detach` anyway.

## Addresses

A revision number per address would spread a mistyped address to the healthy nodes. A node now
believes only what a peer says of itself, so a typing error harms the node on which it was made.

## Shrinking

A Raft configuration change to one voter would work, but the log would have to be detached
afterwards anyway. Instead a peer retires durably, unless it has seen a later term. From then on
every majority includes the remaining node, so its log has every confirmed write.

At first a peer stopped as soon as it had answered. If both answers were lost, the leader could not know that it was the last node, and none served.
Going on without an answer could split the relay, and a peer that takes its retirement back when the leader greets it again could do so for a delayed greeting.
So a retired peer now leaves Raft but keeps answering, also after a restart, until a second call tells it to stop.

A kill of the leader after that call had the same effect, in four trials at random times: it waited for peers that refused to start.
It now records that it is the last node before it stops them, and a start with that record detaches the store.

## A growing relay

Every node waited for both peers after a start, so node 1 could not restart before the others
had joined. A sole voter now waits one election timeout, in which a running peer can show that
its disk is outdated. The remaining risk is a disk image from during the growth, started while
both peers are cut off. The node stops when it meets a peer that has a vote.

## Certificates

Keeping the certificate in the store would share it, but a follower cannot write there, and the
operator's renewal hook runs on one fixed machine. Each node instead keeps its last working
certificate in a file, and exchanges it with its peers. The same file covers a restart with
half-replaced files, and a power loss between certmagic's two writes of key and chain.

Among working certificates the later `NotBefore` wins. Modification times were rejected: a node
that joins from an old join file has the newest file and the oldest certificate.
