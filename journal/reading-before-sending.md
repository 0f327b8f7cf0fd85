# Reading before sending

**Problem.** Waiting mail can remove a member, block a contact or change an address. The fetch before a send stopped after 2 s and
counted as complete, so on a link of 8 Mbit/s one photo of 3 MB sent a message to a removed member.

**Rule.** A fetch is complete, unreachable or unread. Only the login has a short timeout. A mailbox that has accepted it is read up to
the UIDNEXT of that login, and the recipients are chosen afterwards. While mail is unread, messages stay queued, and a change stays `saved`.

| Option | Why not |
|---|---|
| Keep the 2 s, and queue the message if the fetch is unfinished | The recipients are chosen too early, so a new member never gets it. A mail that takes over 2 s would stop every `send`. |
| Read to the end of the mailbox | A flood would stop all sending. The connection of `Run` has no new UIDNEXT, so there only the quota bounds a flood. |
| Let any mailbox that breaks off stop messages | One faulty relay would stop a user who has two. It counts only while no current mailbox is read. A full disk, or a download of over 10 minutes, always counts. |
| Hold back a move's updates too | The faulty relay may be the reason for the move. They are uploaded, and the next sync adds what the unread mail brings. |

**A slow login** looked like an unreachable mailbox, while the submission, which has no such timeout, succeeded. So a send that has reached no mailbox
first tests the submission port. If that answers, it logs in again, with 5 s plus four times the duration of the test. Only if that fails too, as with a blocked
IMAP port, is the message submitted unread.

**Cost.** A send waits for the backlog. With a relay that hangs, it waits 2 s longer before it saves the message. A fetch that hangs after the
login takes 30 s to fail.
