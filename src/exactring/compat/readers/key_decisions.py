"""How one input's categories and keys were read, which notation.json fixes for later input."""

from collections.abc import Collection, Iterable

import msgspec

from exactring.datasets.stored_notation import CellReading, ShapeMarks, StoredNotation

# The shape of the floats that may be rounded integers, and that of those integers.
ROUNDED_SHAPES = {"float32": "2^24", "float64": "2^53", "rounded number": "10^7"}
# Of a key file with instants that `prepare` reads as days. It does not carry over.
RESTORED_READING = CellReading(shape="local midnight")


class ReadingSet:
    """Readings by column name. Thread-safe."""

    STATE_FIELDS = ("_encoded",)

    def __init__(self) -> None:
        self._encoded: dict[str, set[str]] = {}  # a checkpoint stores only sets of texts

    def add_readings(self, name: str, readings: Iterable[CellReading]) -> None:
        texts = [msgspec.json.encode(item).decode() for item in readings]
        self._encoded.setdefault(name, set()).update(texts)

    def decode_readings(self) -> dict[str, set[CellReading]]:
        return {
            name: {msgspec.json.decode(text, type=CellReading) for text in texts}
            for name, texts in self._encoded.items()
        }


class KeyDecisions:
    """texts has the readings of categories and labels, and keys those of key files.

    selected has those of the values of exclusions, and of the cells that they select.
    """

    STATE_FIELDS = "texts", "keys", "selected"

    def __init__(self) -> None:
        self.texts, self.keys, self.selected = ReadingSet(), ReadingSet(), ReadingSet()

    def extend_notation(
        self, stored: StoredNotation, selected: ReadingSet, overridden_names: Collection[str]
    ) -> StoredNotation:
        """Add the decisions to stored. Its own remain, except those of overridden_names."""
        readings = {
            name: set(items) - {RESTORED_READING}
            for name, items in (stored.cell_readings or {}).items()
        }
        for added in (self.keys, selected):
            for name, items in added.decode_readings().items():
                readings.setdefault(name, set()).update(items)
        return msgspec.structs.replace(
            stored,
            text_marks=_extend_marks(stored.text_marks or {}, self.texts, overridden_names),
            key_marks=_extend_marks(stored.key_marks or {}, self.keys, overridden_names),
            cell_readings={n: _sort_readings(items) for n, items in readings.items() if items}
            or msgspec.UNSET,
        )


def _extend_marks(
    stored: ShapeMarks, added: ReadingSet, overridden_names: Collection[str]
) -> ShapeMarks | msgspec.UnsetType:
    extended = {name: dict(item) for name, item in stored.items() if name not in overridden_names}
    for name, readings in added.decode_readings().items():
        for shape in {item.shape for item in readings}:
            mark, *other_marks = {item.decimal_mark for item in readings if item.shape == shape}
            if mark and not other_marks:
                extended.setdefault(name, {}).setdefault(shape, mark)
    return extended or msgspec.UNSET


def _sort_readings(readings: set[CellReading]) -> tuple[CellReading, ...]:
    """A column that was accepted with rounded keys may have them again."""
    pairs = [
        (item.shape, ROUNDED_SHAPES[item.shape])
        for item in readings
        if item.shape in ROUNDED_SHAPES
    ]
    kept = (item for item in readings if not any(item.shape in pair for pair in pairs))
    return tuple(sorted(kept, key=repr))
