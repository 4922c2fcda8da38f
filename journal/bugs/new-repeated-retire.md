# A repeated `retire` removed the replacements

**Found by** the second independent test of the core: `retire a b` was repeated after new disks had joined under those names, and retired them.

**Cause.** A connected disk was spared only while its name was awaited.

**Fix.** It is also spared if a `retire` in the control store has that name.

**Test.** `test_repeated_retire_keeps_the_replacements`.

**Cost.** To retire such a machine, end it first.
