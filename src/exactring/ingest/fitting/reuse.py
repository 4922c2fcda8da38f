"""Reusing the features of an earlier dataset, as a warm start needs."""

from dataclasses import replace
from pathlib import Path

from exactring.data.manifest import (
    Preprocessing,
    ValueRules,
    get_vocabulary_name,
    read_manifest,
    read_verified_file,
)
from exactring.data.stored_notation import read_notation
from exactring.errors import InputError
from exactring.files import write_durably
from exactring.ingest.drift import TrainingProfile
from exactring.ingest.fitting.fit import FittedColumns
from exactring.ingest.fitting.passes import Passes
from exactring.ingest.histograms import read_histograms
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.tables.text import get_text_rules

_BUNDLE_SUBDIRECTORY = "preprocessing"


class StoredFeatures:
    """The preprocessing of the dataset or bundle in directory."""

    def __init__(self, directory: Path) -> None:
        is_bundle = (directory / _BUNDLE_SUBDIRECTORY).is_dir()
        self._directory = directory / _BUNDLE_SUBDIRECTORY if is_bundle else directory
        self._manifest = read_manifest(self._directory)
        self.preprocessing: Preprocessing = self._manifest.preprocessing
        self.notation = read_notation(self._directory)
        histograms = read_histograms(self._directory, self._manifest)
        self.profile = TrainingProfile(self._manifest, histograms)

    def adopt_options(self, options: PrepareOptions, rules: ValueRules) -> PrepareOptions:
        """Refuse options that contradict the stored features, and default the others to theirs."""
        stored, format_version = self.preprocessing, self._manifest.format_version
        if options.format_version not in (None, format_version):
            raise InputError(
                f"--format-version {options.format_version} contradicts --preprocessing "
                f"{self._directory}, which has format {format_version}"
            )
        options = replace(options, format_version=format_version)
        if get_text_rules(rules) not in (ValueRules(), get_text_rules(stored.rules)):
            raise InputError(f"{self._directory} was prepared with {stored.rules}, not {rules}")
        numeric = {column.name for column in stored.numeric_columns}
        categorical = {column.name for column in stored.categorical_columns}
        unused = {options.label, options.weight or options.label, *options.ignore}
        conflicts = (
            (set(map(normalize_name, options.numeric)) - numeric)
            | (set(map(normalize_name, options.categorical)) - categorical)
            | (set(map(normalize_name, unused)) & (numeric | categorical))
        )
        if conflicts:
            raise InputError(f"columns {sorted(conflicts)} have other roles in {self._directory}")
        if options.positive_labels or normalize_name(options.label) != stored.label:
            return options
        return replace(options, positive_labels=stored.positive_labels)

    def copy_columns(self, passes: Passes, directory: Path) -> FittedColumns:
        """Copy the vocabularies to directory, and count the records of passes."""
        stored = self.preprocessing
        for index, column in enumerate(stored.categorical_columns):
            name = get_vocabulary_name(index)
            content = read_verified_file(self._directory / name, column.vocabulary_hash)
            write_durably(directory / name, content)
        record_count = passes.run_first_pass(lambda rows: None)
        return FittedColumns(record_count, stored.numeric_columns, stored.categorical_columns)
