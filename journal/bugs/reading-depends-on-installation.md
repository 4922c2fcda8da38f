# A reading depended on the Python release and the time zone

**Found by** the independent test in other environments: `rebuild` of an unchanged file exited with 2 or 4.

`fromisoformat` accepts `24:00:00` from Python 3.14 on. `strptime` refuses `%d-%b` and accepts `%D` from 3.15 on, takes the names of `%Z` from the
local zone and then ignores them, and hides the `%y` of `%x` from `--earliest-year`. Case folding and normalization follow the release's Unicode version.

| Option | Result |
|---|---|
| Guard each known difference | Rejected: the next release adds others |
| Arrow's `strptime` | Rejected: it calls the C library's |
| Our own pattern parser | Chosen, since it defines hashed values. A seeded test compares 20,000 texts with Python 3.11 |
| A pinned `unicodedata2` | Not tried: `str.casefold` would still follow the release |
| Convert only the characters that Unicode 14 assigns | Chosen: Unicode keeps both mappings stable for those |

Reader 5 expands composite directives when it stores a pattern, and applies the offset of a zone name. The frozen readers still ignore that name, but now accept it in
every local zone: a dataset that was prepared in CET must rebuild in UTC.
