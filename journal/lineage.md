# Lineage in the bundle

## Problem

A bundle named its dataset by a hash, but not the files and options behind it, nor the parent of a warm start. An auditor
had to guess the `prepare` command. With several coordinators, the bundle had only the last leader's events.

## Decisions

- **An optional file in format 1, not format 2.** `SHA256SUMS` already lists any file, so the bundle hash and signatures
  cover `lineage.json`, and old bundles need no migration. It is outside the chain, because equal rows from other
  files must give equal hashes. `rebuild` is what proves it.
- **Captured when the run starts.** Reading it at export fails once the dataset or the parent is deleted, and from a URL.
  The coordinator stores opaque bytes, so the cluster layer knows nothing of bundles.
- **No raw key.** Copying the dataset's file would have leaked three things: partition values in paths, the bounds of
  `--exclude-range`, and the hash of a single erased identifier, which a guess confirms. All are dropped. `rebuild` needs
  none: it finds files by hash, and excludes the manifest's index ranges, which gives the same dataset hash.
- **`--preprocessing` needs no parent.** The reused quantiles and vocabularies are the bundle's own.
- **Events are merged at export**, from each coordinator that answers. Replicating them would put a log that the run does not
  depend on into the commit path. The price is that a lost coordinator's events are lost.
