"""The preprocessing that a dataset inherits, in the terms of format 4."""

import dataclasses
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from exactring.datasets.manifest import ValueRules
from exactring.datasets.stored_notation import copy_date_rules
from exactring.datasets.stored_schema import StoredSchema
from exactring.ingest.distributions.drift import DriftCheck
from exactring.ingest.fit.labels import LabelValues, list_other_labels
from exactring.ingest.fit.vocabularies.stored import StoredVocabularies
from exactring.ingest.keys.plan import CarriedExclusions
from exactring.ingest.options import PrepareOptions, normalize_name
from exactring.ingest.parent_files import ParentFiles
from exactring.ingest.value_rules import build_value_rules


@dataclasses.dataclass(frozen=True)
class ParentPackage:
    """For an earlier format, compat/ supplies the conversions."""

    files: ParentFiles
    schema: StoredSchema
    vocabularies: StoredVocabularies
    # Called with the options, and with a directory for converted files.
    read_exclusions: Callable[[PrepareOptions, Path], CarriedExclusions]

    def adopt_options(self, options: PrepareOptions) -> tuple[PrepareOptions, ValueRules]:
        """Return options with the stored ones as defaults, and the rules for reading values."""
        stored, date_rules = self.files.preprocessing, self.schema.date_rules
        given = build_value_rules(options, keeps_thousands=self.schema.applies_mark_to_keys)
        options = self.files.adopt_columns(options, given, date_rules, adds_missing_values=True)
        has_same_weight = normalize_name(options.weight or "") == stored.weight
        scaled = stored.rules if has_same_weight and options.weight_scale is None else given
        added = {*given.missing_values} - {*stored.rules.missing_values}
        missing_values = stored.rules.missing_values
        return options, replace(
            copy_date_rules(date_rules, stored.rules),
            missing_values=tuple(sorted({*missing_values, *added})) if added else missing_values,
            weight_scale=scaled.weight_scale,
            canonical_form=given.canonical_form,
        )

    def describe_labels(
        self, options: PrepareOptions, positive_labels: tuple[str, ...]
    ) -> LabelValues:
        """If the positive values have changed, all stored labels of the column are known."""
        stored = self.files.preprocessing
        check = DriftCheck(self.files.profile, options.allow_unknown)
        if stored.targets or (normalize_name(options.get_first_target()), positive_labels) != (
            stored.label,
            stored.positive_labels,
        ):
            name = normalize_name(options.get_first_target())
            known = [x for x in stored.list_targets() if x.column == name and x.negative_labels]
            if not (known and positive_labels) or name in check.allowed_label_names:
                return LabelValues(positive_labels)
            earlier = known[0].positive_labels, known[0].negative_labels
            labels = list_other_labels(*earlier, positive_labels)
            return LabelValues(positive_labels, labels, labels)
        return LabelValues(positive_labels, check.negative_labels, check.distinct_labels)
