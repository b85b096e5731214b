# The order of a revert

## The problem

A revert of over 128 steps is several transactions, and others act between them. Independent tests showed that it could [open files, or shut its caller out](bugs/revert-opened-files-on-the-way.md).

## Options

Only the chosen ones were built.

| question | option | cost | |
|---|---|---|---|
| A new node's ACL | Always set it | Two steps a file, so 65 files are no longer atomic. It takes the right to change ACLs, which most writers lack. | |
| | Check the directory's ACL generation in each transaction | One step for each directory. The generation may be the revert's own, so guards are filled in as it runs. | chosen |
| | Have the new node's own operation test that | A new field, and so cell version 9. The checks alone were the first fix, and took the atomicity from 100 files in 50 directories. | chosen, if only the checks do not fit |
| A directory's ACL | Always last | A directory that was closed shows its old names meanwhile, and one that is read-only today cannot be filled. | |
| | First, but keep today's writers until the end if the old ones lack the caller | It must know which lists have the caller. | chosen |
| Which lists have the caller | Read them | By default only administrators may. | |
| | A transaction that cannot succeed, as an import does | One refused write for each list, and only for a client whose revert changes ACLs or is large. | chosen |
| Lists | In the order of paths | `/acl` sorts early, so old members read new files. Last, new members read old files. | |
| | Those of both times first, and the old contents last | One more write for each list that loses a member. | chosen |
| Others' changes to what it does not write | Guard every node | No room. | |
| | Follow a feed | That ends when the revert changes its caller's rights. | |
| | Read the subtree at the end, and if that differs, take it back by the history to the last transaction | One more reading. | chosen |

In the model's 60 cases, 35 are reverted and 25, all a client's, are refused before any change.

## Left

If a directory is made again, and its old ACL shuts the caller out, the writers of its parent may write in it until its files are back. They could have made it themselves.
