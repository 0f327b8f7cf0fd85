// Package group holds the membership and name of a group chat, and their
// encoding in the Chat-Group headers that Delta Chat uses.
//
// Every message carries its sender's whole view of the group. Each member's entry
// and the name are last-writer-wins registers, a change is dated above the value that it
// replaces, and removed members stay listed. Members therefore converge in any order of
// arrival and under any clocks. Start at Group. The package does no I/O, and
// the JSON encoding of a Group stays readable by later releases.
//
// # Header fields
//
//   - Chat-Group-ID: 11 to 32 characters of URL-safe base64.
//   - Chat-Group-Name, Chat-Group-Name-Timestamp: the name, and the Unix time at which it was
//     set.
//   - To, Chat-Group-Past-Members: one address per current member, and one per removed member.
//     FINGERPRINT@member.invalid stands for an unknown or hidden address, and for a member who
//     was removed over 60 days ago.
//   - Chat-Group-Member-Fpr, Chat-Group-Member-Timestamps: for each of those members, in that
//     order, the fingerprint and the Unix time of the addition or removal. The later time wins;
//     in a tie, the addition.
//   - Chat-Group-Member-Added and Chat-Group-Member-Removed, each also with the suffix -Fpr,
//     and Chat-Group-Name-Changed: the change that this message announces. The last has the
//     previous name.
//   - Vostok-Departures: "v1", and the indexes of the fingerprints of members who left by
//     themselves. Its presence means that the list names every removed member.
//
// # Merging
//
// A change wins over every change that its author had seen. Of two concurrent changes the later
// wins, by the relay's clock, or by the device's if it was offline. The first state has the
// timestamp 1.
//
//   - A timestamp over 10 minutes ahead of both the message's arrival and the stored value
//     changes nothing, unless the message announces that change or a second member has sent it.
//   - Above 2^40, one message raises a timestamp by at most 1,024, and an announced change wins
//     over it.
//   - A member's timestamp for their own membership changes nothing.
//   - A removal reverts the later changes that only the removed member has sent, except
//     additions of new members. The removed member gets the group as it was at the removal.
//   - A change from a non-member applies once that sender's addition arrives.
//   - Changes do not expire, and a change of the members applies even if its author is blocked.
//
// Three more rules apply to messages without Vostok-Departures, because Delta Chat dates a change
// by its own clock and names a removed member for only 60 days:
//
//   - An announced change with a lower timestamp wins if the stored timestamp is later than the
//     message's arrival. A removal or renaming also wins if References leads to a message as
//     recent as that timestamp.
//   - The user's addition reverses an older removal of its sender, whom Delta Chat does not list.
//   - A device that is added again, or has had no message of the group for 60 days, drops the
//     old members that the message omits. If it has the message in References, and that is as
//     old, the group was merely quiet. It then drops only the first members, and those whom
//     that sender had listed before.
package group
