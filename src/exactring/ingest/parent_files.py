"""The dataset or bundle of --preprocessing, and the options that carry over from it."""

import re
from collections.abc import Collection, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

from exactring.datasets.bundle_files import BundleFiles, is_bundle
from exactring.datasets.hazards import get_hazard_layout
from exactring.datasets.manifest import (
    INDEX_NAME,
    Preprocessing,
    ValueRules,
    read_manifest,
)
from exactring.datasets.package import read_bundle_package
from exactring.datasets.stored_exclusions import (
    EXCLUSIONS_NAME,
    read_bundle_lineage,
)
from exactring.datasets.stored_lineage import (
    LINEAGE_NAME,
    DatasetLineage,
    SourceRecord,
    read_dataset_lineage,
)
from exactring.datasets.stored_notation import (
    copy_date_rules,
)
from exactring.errors import InputError
from exactring.ingest.distributions.histograms import read_histograms
from exactring.ingest.options import (
    DEFAULT_MAX_CATEGORIES,
    DEFAULT_MIN_CATEGORY_COUNT,
    PrepareOptions,
    normalize_name,
)
from exactring.ingest.training_profile import TrainingProfile
from exactring.ingest.values.date_patterns import expand_date_format
from exactring.ingest.values.dates import (
    build_date_like_pattern,
    has_date_format,
    list_date_formats,
)
from exactring.ingest.values.keys import match_amounts
from exactring.ingest.values.numbers import match_pattern
from exactring.ingest.values.text import build_text_array
from exactring.object_store import is_directory, is_present

_BUNDLE_SUBDIRECTORY = "preprocessing"
_OTHER_VALUE = (
    rf"^(?:{build_date_like_pattern()}|.*(?i:inf|infinity)|[^\pL]*\d[^\pL]*|\pL*\d+\pL*\d*)$"
)
_VOCABULARY_DEFAULTS = {
    "min_category_count": DEFAULT_MIN_CATEGORY_COUNT,
    "max_categories": DEFAULT_MAX_CATEGORIES,
}


def _describe_rules(rules: ValueRules) -> dict[str, set[str]]:
    """Formats 1 to 3 stored a directive like %X as it was given, and format 4 its expansion."""
    formats = filter(None, (rules.date_format, *(rules.other_date_formats or ())))
    return {
        "--literal-value": {*rules.literal_values},
        "--percent": {rules.percent} if rules.percent else set(),
        "--date-format": {*map(expand_date_format, formats)},
        "--earliest-year": {str(rules.earliest_year)} if rules.earliest_year else set(),
    }


def _is_plain_text(rule: str, rules: ValueRules) -> bool:
    """Return whether the TEXT of rule, which is COLUMN=TEXT, is neither a number nor a date."""
    name, _, text = rule.rpartition("=")
    texts = build_text_array([text])
    is_value = (match_amounts(texts) | match_pattern(texts, _OTHER_VALUE))[0]
    return not (is_value or has_date_format(text, list_date_formats(rules, name)))


class ParentFiles:
    """directory is a dataset, a bundle or a bundle's preprocessing, of any format."""

    def __init__(self, directory: Path) -> None:
        has_subdirectory = is_directory(directory / _BUNDLE_SUBDIRECTORY)
        self.directory = directory / _BUNDLE_SUBDIRECTORY if has_subdirectory else directory
        self.is_in_bundle = has_subdirectory or (
            directory.name == _BUNDLE_SUBDIRECTORY and is_bundle(directory.parent)
        )
        if self.is_in_bundle:
            read_bundle_package(BundleFiles(self.directory.parent))
        self.manifest = read_manifest(self.directory)
        required_name = INDEX_NAME if self.manifest.format_version == 1 else LINEAGE_NAME
        paths = directory / required_name, directory / EXCLUSIONS_NAME
        if not (self.is_in_bundle or any(is_present(path) for path in paths)):
            raise InputError(
                f"--preprocessing {directory} has no {required_name}, so it may lack its "
                "exclusions too; pass a complete dataset or bundle"
            )
        self.preprocessing: Preprocessing = self.manifest.preprocessing
        histograms = read_histograms(self.directory, self.manifest)
        self.profile = TrainingProfile(self.manifest, histograms)

    def adopt_columns(
        self,
        options: PrepareOptions,
        rules: ValueRules,
        date_rules: ValueRules,
        adds_missing_values: bool = False,
    ) -> PrepareOptions:
        """Refuse options that contradict the stored features, and default the others to theirs.

        rules are those of options, and date_rules has the stored spellings of dates. With
        adds_missing_values, a target may gain any, and a numeric feature or a column that is no
        feature a text that is neither a number nor a date.
        """
        stored = self.preprocessing
        expected = copy_date_rules(date_rules, stored.rules)
        self._check_rules(expected, rules)
        numeric = {column.name for column in stored.numeric_columns}
        categorical = {column.name for column in stored.categorical_columns}
        names = {*numeric, *map(normalize_name, options.ignore), *self._list_key_names()}
        for rule in (x for x in rules.missing_values if x not in expected.missing_values):
            name = rule.rpartition("=")[0]
            is_target = name in map(normalize_name, options.get_target_kinds())
            is_new_text = name in names - categorical and _is_plain_text(rule, expected)
            if not (adds_missing_values and (is_target or is_new_text)):
                raise InputError(
                    f"{self.directory} was prepared with other missing values than "
                    f"--missing-value {rule}: {list(expected.missing_values)}. A later dataset can "
                    "only add COLUMN=TEXT for a target, or a TEXT that is no number or date for "
                    "a numeric or date feature, or for a --key or --ignore column that is no "
                    "feature; any other needs a cold start"
                )
        unused = {*options.get_target_kinds(), *filter(None, [options.weight]), *options.ignore}
        conflicts = (
            (set(map(normalize_name, options.numeric)) - numeric)
            | (set(map(normalize_name, options.categorical)) - categorical)
            | (set(map(normalize_name, unused)) & (numeric | categorical))
        )
        if conflicts:
            raise InputError(f"columns {sorted(conflicts)} have other roles in {self.directory}")
        options = self._adopt_positive_labels(options)
        return self._adopt_vocabulary_limits(self._adopt_roles(options))

    def adopt_targets(self, options: PrepareOptions) -> PrepareOptions:
        """Return options, which name no target, with the stored ones."""
        targets = self.preprocessing.list_targets()
        labels = [item.column for item in targets if item.kind == "binary"]
        hazards = get_hazard_layout(targets)
        return replace(
            options,
            label=labels if self.preprocessing.targets else labels[0],
            fraction_labels=[item.column for item in targets if item.kind == "fraction"],
            duration=hazards.duration_column if hazards else None,
            event=hazards.event_column if hazards else None,
            horizons=hazards.horizons if hazards else (),
        )

    @contextmanager
    def explain_missing_columns(self, compared_names: Collection[str]) -> Iterator[None]:
        """If the input lacks a column that only the stored options name, say how to drop it."""
        try:
            yield
        except InputError as error:
            names = {*self._list_key_names(), self.preprocessing.weight}
            for name in sorted(filter(None, {*names, *compared_names})):
                if re.search(f"(no column|nor) {re.escape(repr(name))}", str(error)):
                    options = [f"--ignore {name}"] if name in names else []
                    options += [f"--lift-exclusion {name}"] * (name in compared_names)
                    raise InputError(
                        f"{error}. To go on without this column of --preprocessing, pass "
                        f"{' '.join(options)}"
                    ) from error
            raise

    def find_source_indices(self, sources: Sequence[SourceRecord]) -> set[int]:
        """Return the indices of those of sources that have the bytes of one of its own files."""
        lineage = self._read_lineage()
        hashes = {item.sha256 for item in lineage.sources if item.sha256} if lineage else set()
        return {index for index, item in enumerate(sources) if item.sha256 in hashes}

    def _check_rules(self, expected: ValueRules, given: ValueRules) -> None:
        """An option that is left out has its stored value."""
        stored_options = _describe_rules(expected)
        for option, values in _describe_rules(given).items():
            if not values <= (stored := stored_options[option]):
                raise InputError(
                    f"{self.directory} was prepared with {option} {sorted(stored)}, not "
                    f"{sorted(values)}; leave that option out, or make a cold start"
                )

    def _read_lineage(self) -> DatasetLineage | None:
        if self.is_in_bundle:
            return read_bundle_lineage(self.directory.parent).dataset
        return read_dataset_lineage(self.directory)

    def _list_key_names(self) -> list[str]:
        return [column.name for column in self.manifest.key_columns]

    def _adopt_positive_labels(self, options: PrepareOptions) -> PrepareOptions:
        labels = map(normalize_name, options.list_labels())
        names = [name for name in labels if not options.list_positive_labels(name)]
        added = [
            f"{target.column}={value}" if options.has_target_matrix else value
            for target in self.preprocessing.list_targets()
            if target.column in names
            for value in target.positive_labels
        ]
        return replace(options, positive_labels=[*options.positive_labels, *added])

    def _adopt_roles(self, options: PrepareOptions) -> PrepareOptions:
        """Default the weight and the keys to the stored ones that options do not ignore."""
        ignored, weight = set(map(normalize_name, options.ignore)), self.preprocessing.weight
        names = {*self._list_key_names(), weight}
        return replace(
            options,
            weight=options.weight or (None if weight in ignored else weight),
            keys=options.keys or [name for name in self._list_key_names() if name not in ignored],
            # The input need not have such a column any more.
            ignore=[name for name in options.ignore if normalize_name(name) not in names],
        )

    def _adopt_vocabulary_limits(self, options: PrepareOptions) -> PrepareOptions:
        """Only the lineage has the limits, which keep rare keys out of the model."""
        lineage = self._read_lineage()
        limits: dict[str, Any] = {
            name: lineage.options[name]
            for name, default in _VOCABULARY_DEFAULTS.items()
            if lineage
            and getattr(options, name) == default
            and isinstance(lineage.options.get(name), int)
        }
        return replace(options, **limits)
