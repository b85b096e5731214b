# Imports: plan it all, and guard each write

Independent tests found that both kinds of import could open secrets, lose nodes and serve a queue's items twice, and exit 0.
Each plan knew too little of the tree that was there. Nothing here was measured; the options were judged by what they can get wrong.

| question | chosen | not chosen |
|---|---|---|
| Will a tenant have the rights? | Rehearse the first steps that need each list, before a step that must fail. | Reading the lists, which a tenant may not do. A new request, which older cells lack. |
| A directory that its importer may not write | Refuse first. | Closing it last: it is too open meanwhile, and stays so if the import stops. |
| When are lists written? | What they lose first, and what they gain last. | All first or all last: either admits somebody whom neither tree does. |
| Was an absent item finished? | A note in the subtree, written with each batch and deleted last. | Guessing from the items that remain, which fails once a queue is drained. A local file, which is not atomic with the batch. A note that stays, which makes the copy differ for ever. |
| `cversion` and the counter of names | A count of awaited children, from cell version 7. | Counting each child as it comes: then the counter is too low during the import, or too high after it. |
| Nodes that the source has since deleted | Refuse, and name them. | Deleting them, since an import promises not to. Refusing every extra node, since clients may have made their own. |

Once an import has ended and its queue is drained, nothing shows that it was made. To import that export again is then a new import.
