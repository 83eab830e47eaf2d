# Bug 5721: whole copies made a node look too small for a move or a conversion

- **Found by** a review of [lasting copies](../design/lasting-copies.md). 81d8f49 has it too, but its copies ended with their slots.
- **Symptom.** The controller takes a node's stored and free bytes as its capacity, and copies were in neither. With lean blobs of 1 to 4 MiB they are a third
  of the stored bytes. A disk that is half full then seemed to have 83% of its size, so a conversion to the full layout, which fills it to 75%, failed the room check (calculated).
  Drains and the spreading of an evicted node's slots use the same capacity.
- **Fix.** A node reports its copies as free space, since it removes them when pairs need it.
- **Test.** `TestReportCountsCopiesAsFreeSpace`, `TestReportOmitsTheCopiesOfAMovedSlot`.
