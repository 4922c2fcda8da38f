# Reading Delta Lake and Iceberg snapshots

## The problem

Lenders keep loans in such tables, and every path inside one was refused, because its files include deleted rows. An export doubled the data and the wait.
A dataset depends on the order of its rows, so a reader must give one order for one snapshot, on 500 workers that each read a part.

## Options

| Option | Why not |
|---|---|
| The library's engine: `DeltaTable.scan`, `DataScan.to_arrow` | deltalake guarantees no row order, and cannot start at a row group. Each task would replay the log, with a second S3 client that does not check for damage in transit |
| `DeltaTable.to_pyarrow_dataset`, whose fragments have an order | It refuses deletion vectors and column mapping |
| Files from the log, and masks from `DeltaTable.deletion_vectors` | It builds every file's mask in the client, a Boolean for each of 2 billion rows, and the plan would carry them to each worker |
| The library lists the files; our Parquet reader reads them | Chosen |

A data file is an ordinary `Source`. It adds the table's schema, which all files share, its partition values, and *where* its deletions are. Its task decodes those with pyroaring,
and checks their CRC-32. Both formats frame a bitmap alike. Row groups report only their live rows, so indices, splits, exclusions and `rebuild` needed no change.
The price is 70 lines that map columns and decode bitmaps; the tests compare their rows with each library's own engine.

Listing 4,000 local files of 54 columns, three times each on a busy host, took 0.56 to 0.60 s for Delta and 0.96 to 1.25 s for Iceberg. A source pickles to 141 bytes.
In a store, one listing pins the objects' versions and shows which were vacuumed; no data file gets a request.

## Smaller decisions

- **Files are ordered by path**, not by commit. Commit order would keep earlier indices after an append, but Delta records only each file's modification time, which
  depends on clocks and on races between writers. With paths, a table and a directory of its live files give one dataset.
- **Delta's reader features are listed**, and any other is refused. That deltalake opens a table does not mean that our reader applies the feature.
- **A Delta log in a store is read twice**, like any object without a hash. With one read, a byte that was altered in transit changed a partition value without an error. Our client now does that, and deltalake replays a local copy (`bugs/10.9-damaged-listing-of-a-delta-log.md`).
- **Equality deletes are refused**, because pyiceberg cannot plan them. Applying them would also need a pass over the data before any row has an index.
- **Iceberg's latest metadata is a guess** without its catalog. A table that was dropped and created again leaves a higher version than the live one, so the tables' UUIDs are compared.
  A lone file of a failed commit cannot be recognized, hence the warning.

## Wrong guesses

- *A snapshot ID identifies the rows.* Iceberg renames and drops columns without a new snapshot, and reads an old snapshot with its old schema. The lineage also records `schema_id`.
- *A file's SHA-256 identifies its rows.* A deletion vector changes them. `rebuild` also compares `deleted_count`, and the cell hashes find another vector of that size.
- *Text needs no cast.* A delete through deltalake rewrites strings as `string_view`, so one table's files had two types.

## Not checked

No table of Spark, Trino or Flink was read. Neither Python library writes deletion vectors or delete files, so the tests write them by the specifications, and Iceberg's vectors into a table of format 2.
