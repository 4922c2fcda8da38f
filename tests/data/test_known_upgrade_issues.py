"""Open regressions against earlier releases. Each test asserts the earlier behaviour."""

from tests.data.test_exact_exclusions import format_table
from tests.data.test_known_data_issues import expect_failure
from tests.support.exclusions import exclude_values, list_excluded


@expect_failure("the stored decimal comma makes 1,500 the key 1.5, which is no variant of 1 500")
def test_excluded_key_with_a_space_selects_its_comma_spelling(preparer):
    text = format_table(["1 500", "A", "B", "C"], ";", rate=["31,5", "32,5"] * 2)
    preparer.prepare_text(text, keys=["id"], excluded_filters=[exclude_values("id", "1 500")])
    text = format_table(["1,500", "A", "B", "C"], ",", rate=[31, 32] * 2)
    assert list_excluded(preparer.prepare_text(text, preprocessing=preparer.output)) == [0]
