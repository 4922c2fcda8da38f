"""Neither the first rows, nor an exclusion, nor the split into files decides how a cell is read."""

import re

import pytest

from exactring import api
from exactring.errors import InputError
from exactring.ingest.options import Dialect
from exactring.ingest.sources.csv.records import has_word
from exactring.ingest.sources.csv.summary_rows import is_caption
from exactring.ingest.values import unicode_forms
from tests.support.exclusions import (
    exclude_range,
    exclude_values,
    list_excluded,
    write_bundle_preprocessing,
    write_job_file,
)
from tests.support.ingest.weekly_keys import build_key_table, prepare_week
from tests.support.tables import assert_batches_equal, format_csv

FIRST_ROW_COUNT = 1100  # more than the first guess of a kind reads
READER_5 = Dialect(reader_version=5)


def get_kind(result):
    kinds = {item.name: item.kind for item in result.manifest.preprocessing.numeric_columns}
    return kinds.get("id", "text")


def train_model(preparer):
    api.train(write_job_file(preparer.output), preparer.directory / "run")
    return api.load_model(preparer.directory / "run")


@pytest.mark.parametrize(
    "pattern", ["{0}.{1}", "{1}.{0}", "{1}{0}", "{0}{1}", "{1:02}.21", "15{1:02}{0}"]
)
def test_sorted_months_are_no_numbers(preparer, pattern):
    months = [pattern.format(2021, month) for month in range(1, 13)]
    table = build_key_table([months[0]] * FIRST_ROW_COUNT + months)
    with pytest.raises(InputError, match="--date-format"):
        preparer.prepare_inputs(table)
    assert get_kind(preparer.prepare_inputs(table, READER_5)) == "number"


@pytest.mark.parametrize("roles", [{}, {"numeric": ["id"]}])
def test_placeholders_before_packed_dates_are_refused_in_any_order(preparer, roles):
    cells = ["0"] * FIRST_ROW_COUNT + [f"202101{day}" for day in range(10, 30)]
    for ordered in cells, cells[::-1]:
        with pytest.raises(InputError, match="'0'"):
            preparer.prepare_inputs(build_key_table(ordered), date_format="%Y%m%d", **roles)


@pytest.mark.parametrize("cell", ["\xa0007", ' "007"', "\t007", "CAD-{}"])
def test_late_codes_make_a_feature_categorical(preparer, cell):
    cells = [row % 40 for row in range(FIRST_ROW_COUNT)] + [*map(cell.format, range(100, 200))]
    assert get_kind(preparer.prepare_inputs(build_key_table(cells))) == "text"


@pytest.mark.parametrize(("value", "kind"), [("7", "text"), ("007", "number")])
@pytest.mark.parametrize("first_row_count", [0, FIRST_ROW_COUNT])
def test_exclusion_keeps_the_other_spelling_of_an_inferred_code(
    preparer, value, kind, first_row_count
):
    cells = ["12"] * first_row_count + ["7", "007", "12", "31"] * 5
    filters = [exclude_values("id", value)]
    result = preparer.prepare_inputs(build_key_table(cells), excluded_filters=filters)
    assert list_excluded(result) == [row for row, cell in enumerate(cells) if cell == value]
    assert get_kind(result) == kind


def test_excluded_keys_count_for_the_type(preparer):
    prepare_week(preparer, [["7", "8", "9", "007"]], excluded_rows=[(3, 4)])
    assert preparer.result.manifest.key_columns[0].type == "text"
    assert prepare_week(preparer, [["7", "8", "9", "007"]], 7) == [0]


def test_text_range_needs_a_text_key(preparer):
    keys, filters = [*range(2000), "A10", "A11", "A20"], [exclude_range("id", "A10", "A19")]
    assert prepare_week(preparer, [keys], excluded_filters=filters) == [2000, 2001]
    options = {"excluded_filters": filters, "lifted_exclusions": ["id"]}
    assert prepare_week(preparer, [keys], **options) == [2000, 2001]
    prepare_week(preparer, [[1.5, 2.5, 3.5]], preprocessing=None)
    with pytest.raises(InputError, match="plain numbers"):
        prepare_week(preparer, [[1.5, 2.5, 3.5]], excluded_filters=filters)


def test_daily_files_take_the_order_of_another_column(preparer):
    texts = [f"{day}/01/2024,01/0{2 + day % 3}/2024,{day % 2}\n" for day in range(10, 16)]
    header = "applied,first_payment,default\n"
    expected = preparer.prepare_text(header + "".join(texts)).dataset_hash
    files = [preparer.write_file(header + text) for text in texts]
    assert preparer.prepare_inputs(files).dataset_hash == expected


@pytest.mark.parametrize("has_cents", [False, True])
def test_partition_value_does_not_decide_the_decimal_mark(preparer, has_cents):
    amounts = {"4": [52_345.5, 61_000.25], "4.5": [52_345, 71_250 + 0.5 * has_cents]}
    for partition, numbers in amounts.items():
        (directory := preparer.directory / "german" / f"coupon={partition}").mkdir(parents=True)
        cells = [f"{x:,}".translate({44: 46, 46: 44}).removesuffix(",0") for x in numbers]
        (directory / "a.csv").write_text(f"default;balance\n0;{cells[0]}\n1;{cells[1]}\n")
    columns = {"balance": [*amounts["4"], *amounts["4.5"]], "coupon": [4, 4, 4.5, 4.5]}
    order = [2, 3, 0, 1] if sorted(["coupon=4/", "coupon=4.5/"])[0] != "coupon=4/" else range(4)
    table = {name: [items[row] for row in order] for name, items in columns.items()}
    expected = preparer.prepare_text(format_csv(table | {"default": [0, 1] * 2}))
    actual = preparer.prepare_inputs(preparer.directory / "german")
    assert actual.manifest.preprocessing == expected.manifest.preprocessing


@pytest.mark.parametrize(
    ("line", "names", "separator"),
    [
        ("5{0},31;4,75;{1}", ["ltv", "rate", "default"], ";"),
        ("5{0},31\t{1}", ["ltv", "default"], "\t"),
        ("Smith, Ann {0}|{1}", ["name", "default"], "|"),
        ("red;blue,{1}", ["tags", "default"], ","),
    ],
)
def test_given_column_names_find_the_separator(preparer, line, names, separator):
    source = preparer.write_file("".join(line.format(row, row % 2) + "\n" for row in range(8)))
    expected = preparer.prepare_inputs(source, Dialect(column_names=names, separator=separator))
    actual = preparer.prepare_inputs(source, Dialect(column_names=names))
    assert actual.dataset_hash == expected.dataset_hash


@pytest.mark.parametrize("word", ["Average", "Total", "Trailer", "Media", "Minimum"])
def test_copy_of_a_record_with_another_category_is_no_summary(preparer, word):
    header, grades = "income,amount,grade,default\n", ("Good", word, "Poor")
    lines = [f"52000,12500,{grade},{int(grade == 'Poor')}\n" for grade in grades]
    result = preparer.prepare_text(header + "".join(lines))
    assert result.manifest.included_count == 3
    pair = preparer.write_file(header + "".join(lines[:2]))
    assert len(preparer.encode_inputs(pair).labels) == 2
    with pytest.raises(InputError, match="footer or subtotal"):
        preparer.prepare_text("id,income,amount,default\nL1,52000,12500,1\nTotal,52000,12500,1\n")


@pytest.mark.parametrize("date_format", ["%d %b %Y %X", "opened=%d %b %Y %X"])
def test_date_format_of_reader_4_may_be_repeated(preparer, date_format):
    rows = "".join(f"1{row} Jan 2021 10:30:0{row},{row % 2}\n" for row in range(8))
    source, options = preparer.write_file(f"opened,default\n{rows}"), {"date_format": date_format}
    for version in 4, 6, 6:
        preparer.prepare_inputs(source, Dialect(reader_version=version), **options)
        options["preprocessing"] = preparer.output
    with pytest.raises(InputError, match=r"was prepared with --date-format \["):
        preparer.prepare_inputs(source, **options | {"date_format": "%d %b %Y"})


def test_later_dataset_may_declare_a_new_text_of_a_feature_as_missing(preparer):
    rows = "".join(f"{row},{row % 2}\n" for row in range(1, 99))
    preparer.prepare_text(f"income,default\n{rows},1\n")
    expected, options = preparer.read_records(), {"preprocessing": preparer.output}
    source = preparer.write_file(f"income,default\n{rows}#DIV/0!,1\n")
    preparer.prepare_inputs(source, missing_values=["income=#DIV/0!"], **options)
    assert_batches_equal(preparer.read_records(), expected)
    preparer.prepare_inputs(source, preprocessing=preparer.output)
    with pytest.raises(InputError, match="--missing-value income=5"):
        preparer.prepare_inputs(source, missing_values=["income=5"], **options)


@pytest.mark.parametrize(
    ("column_filter", "expected"),
    [(exclude_values("fee", "0"), [0]), (exclude_range("fee", "97", None), [96, 97])],
)
def test_later_dataset_may_declare_a_new_text_of_an_ignored_column_as_missing(
    preparer, column_filter, expected
):
    def format_week(fees):
        rows = (f"{row % 7},{fee},{'AB'[row % 2]},{row % 2}\n" for row, fee in enumerate(fees))
        return "age,fee,grade,default\n" + "".join(rows)

    fees = [f"{row * 1.01:.2f}" for row in range(96)] + ["97.5", "98.25"]
    preparer.prepare_text(format_week(fees), ignore=["fee"], excluded_filters=[column_filter])
    text = format_week(fees + ["pending"] * 30)
    options = {"preprocessing": preparer.output, "ignore": ["fee"]}
    result = preparer.prepare_text(text, missing_values=["fee=pending"], **options)
    assert list_excluded(result) == expected
    assert list_excluded(preparer.prepare_text(text, preprocessing=preparer.output)) == expected
    for rule in "fee=5", "grade=B", "feee=pending", "pending":
        with pytest.raises(InputError, match=f"--missing-value {rule}:"):
            preparer.prepare_text(text, missing_values=[rule], **options)


def test_evaluate_takes_the_options_of_prepare(preparer, caplog):
    rows = "".join(
        f"{row},{['T', 'F'][row % 4 > 0]},{['done', 'pending', ''][row % 3]},{row % 2}\n"
        for row in range(24)
    )
    text, roles = f"age,flag,review,default\n{rows}", {"ignore": ["flag", "review"]}
    plain, noted = map(preparer.write_file, (text, f"{text}Source: core system,,,\n"))
    preparer.prepare_inputs(plain, **roles)
    model, later = train_model(preparer), preparer.write_file(text.replace("\n0,", "\n30,"))
    for inputs, options in [
        (plain, {"excluded_filters": [exclude_values("flag", "true")]}),
        (
            plain,
            {
                "excluded_filters": [exclude_values("review", "")],
                "missing_values": ["review=pending"],
            },
        ),
        ([noted, later], {"excluded_rows": [(24, 26)]}),
    ]:
        expected = preparer.prepare_inputs(inputs, **roles, **options).manifest
        actual = model.evaluate(inputs, **options).metrics
        assert actual.row_count == expected.included_count < expected.record_count
        assert actual.positive_count == expected.positive_count
    assert "only in their spelling: 'T'" in caplog.text


def test_later_dataset_may_declare_a_missing_value_of_its_only_label(preparer):
    preparer.prepare_text(text := "age,default\n20,0\n30,1\n40,0\n")
    options = {"missing_values": ["default=open"], "preprocessing": preparer.output}
    filters = [exclude_values("default", "")]
    result = preparer.prepare_text(f"{text}30,open\n", excluded_filters=filters, **options)
    assert list_excluded(result) == [3]


def test_notes_and_captions_ignore_the_letters_of_a_later_unicode_version(monkeypatch):
    """Greek stands for a script that this Python knows and Unicode 14 lacks."""
    assert has_word("λμ") and not is_caption("Totalλ")
    monkeypatch.setattr(unicode_forms, "_compile_assigned_run", lambda: re.compile("[\0-\xff]+"))
    assert not has_word("λμ") and is_caption("Totalλ")


def test_text_among_date_keys_is_refused_in_any_order(preparer):
    keys = ["L0"] * FIRST_ROW_COUNT + ["2020-03-15", "2021-04-01"] * FIRST_ROW_COUNT
    for ordered in keys, keys[::-1]:
        with pytest.raises(InputError, match="'L0', which is not a date"):
            prepare_week(preparer, [ordered])


def test_excluded_stray_key_leaves_a_column_of_integers(preparer):
    prepare_week(preparer, [[*range(1000, 1100), "TEST"]], "TEST")
    keys = [*range(1000, 1100), "00001007", "TEST"]
    assert prepare_week(preparer, [keys], 1007) == [7, 100, 101]


def test_hexadecimal_keys_of_a_released_bundle_contain_each_other(preparer):
    keys = [[f"{number:X}" for number in range(0x100, 0x1400)]]
    prepare_week(preparer, keys, "123", dialect=Dialect(reader_version=4))
    bundle = write_bundle_preprocessing(preparer.output)
    assert prepare_week(preparer, keys, preprocessing=bundle) == [0x23]
