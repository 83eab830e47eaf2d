# Bug 6122: the import of a forgotten disk revived a deleted blob

- **Symptom.** A cluster that is restored or starts anew continues in an earlier era. A disk from before the loss then had a marker above the floor for as many further eras, so importing it again revived references whose tombstones had been dropped since.
- **Cause.** The importer took the marker's era for its age.
- **Fix.** The marker also has the epoch of its round. Epochs continue above the lost ones, so an index from before the floor's first epoch restores nothing that was signed before it.
- **Test.** `TestFloorRepeatedImportOfAForgottenDiskRevivesNoBlob`.
