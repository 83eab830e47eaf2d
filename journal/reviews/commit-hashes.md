# Commit hashes in this journal

The history between the first release, `40aec3d`, and `6a2f228` was lost; only its final tree was recovered. Entries from that time still
name their commits, so that figures of different builds can be told apart, but `git show` does not find them. The losing designs
that they name are therefore not in the repository. `66a0fcc`, the last of them to be benchmarked, came shortly before that tree.
