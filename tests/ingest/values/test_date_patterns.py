"""The date parsers and Unicode forms that must not depend on the installation."""

import random
import re
import sys
import time
import unicodedata
from datetime import UTC, datetime, timedelta

import pytest

from exactring.ingest.values.date_patterns import expand_date_format, parse_iso_time, parse_pattern
from exactring.ingest.values.dates import DateRules, parse_date
from exactring.ingest.values.text import canonicalize_key
from exactring.ingest.values.unicode_forms import fold_case, is_assigned, normalize_text

needs_python_3_11 = pytest.mark.skipif(sys.version_info >= (3, 12), reason="3.11 is the oracle")


def describe_result(parse, *arguments):
    try:
        return parse(*arguments).isoformat()
    except (ValueError, re.error):
        return None


@needs_python_3_11
def test_patterns_read_as_strptime_of_python_3_11():
    generator, valid_count = random.Random(1), 0
    for _ in range(4000):
        codes = generator.sample("YYYyymmmdddjGVUWuwaAbBHIpMSfzcxX%D", generator.randint(1, 5))
        date_format = "".join(
            f"%{x}{generator.choice(['', '', ' ', '-', '.', 'T'])}" for x in codes
        )
        moment = datetime(1950, 1, 1, tzinfo=UTC) + timedelta(generator.random() * 40_000)
        text = moment.strftime(date_format)
        for _ in range(5):
            expected = describe_result(datetime.strptime, text, date_format)
            assert describe_result(parse_pattern, text, date_format) == expected, (
                text,
                date_format,
            )
            valid_count += expected is not None
            index = generator.randrange(len(text) + 1)
            text = text[:index] + generator.choice(["", *"00123569 :"]) + text[index + 1 :]
    assert valid_count > 3000


@needs_python_3_11
@pytest.mark.parametrize("clock", ["09:30", "24:00:00", "23:59:60", "10:30:15,5", "10:61"])
def test_iso_times_read_as_in_python_3_11(clock):
    for zone in "", "Z", "+01", "-0130", "+01:75", "+24:00", "+01:00:30", "+01:0030", "+0100:30":
        expected = describe_result(datetime.fromisoformat, f"2024-02-29T{clock[:8]}{zone}")
        assert describe_result(parse_iso_time, "2024-02-29", clock, zone) == expected


def test_texts_that_later_pythons_read_differently():
    assert canonicalize_key("24:00:00") == "24:00:00"
    assert parse_pattern("5-Mar", "%d-%b") == datetime(1900, 3, 5)
    assert fold_case("A\ua7cb") == "a\ua7cb"  # a capital letter of Unicode 16
    assert normalize_text("e\u0301\U000105d2\u0307") == "\u00e9\U000105d2\u0307"


@needs_python_3_11
def test_assigned_characters_are_those_of_unicode_14():
    for character in map(chr, range(0x32000)):
        assert is_assigned(character) == (unicodedata.category(character) != "Cn")


@pytest.mark.parametrize("local_zone", ["UTC", "CET-1CEST", "IST-5:30"])
def test_zone_name_has_one_offset_in_every_local_zone(monkeypatch, local_zone):
    rules = DateRules((expand_date_format("%F %T %Z"),))
    with monkeypatch.context() as patch:
        patch.setenv("TZ", local_zone)
        time.tzset()
        parse_date.cache_clear()
        results = [parse_date(f"1970-01-01 02:00:00 {x}", rules) for x in ("UTC", "CET", "IST")]
    time.tzset()
    assert results == pytest.approx([7200, 3600, float("nan")], nan_ok=True)


@pytest.mark.parametrize("date_format", ["%x", "%D"])
def test_composite_format_follows_the_earliest_year(date_format):
    rules = DateRules((expand_date_format(date_format),), 1920)
    assert parse_date("03/15/55", rules) == datetime(1955, 3, 15, tzinfo=UTC).timestamp()
