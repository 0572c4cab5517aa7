"""Writes the word tables of curlew-rules that come from the source distribution of `rigour`.

Usage: write_tables.py RIGOUR_DIRECTORY OUTPUT_DIRECTORY
"""

import json
import re
import sys
import unicodedata
from collections.abc import Iterable
from pathlib import Path

# Other forms of 1 or 2 letters are more often initials or words.
SHORT_FORMS = (
    "AB AD AG AO AS AT BV CA CV DD EV KG KK LP NA NV OU OY PT SA SC SE SL UG АО АД ИП"
)
ORDINARY_WORDS = (
    "ALAP AMBA CHARITY COOPERATION EGE KOR OPS SAD SAPA SEM SHA SIE SUBE ONG"
)
# Each word of these is a form, which a payment may omit by itself.
COMPOUND_FORMS = "COLTD LTDCO LIMITEDCO LIMITEDCOMPANY PRIVATELIMITED"
# These end in a word of the name, which the abbreviated form keeps.
FORMS_WITH_NAME_WORDS = [
    "ОБЩЕСТВОСОГРАНИЧЕННОИОТВЕТСТВЕННОСТЬЮ" + word for word in ("ТОРГОВЫИДОМ", "ФИРМА")
]
ORGANIZATION_GROUPS = ("ALQAEDA", "CCP", "CIA", "HEZBOLLAH", "IRGC", "PLA")
FAMILIES = {"JSC": "stock", "LLC": "limited"}
SUBFAMILIES = dict.fromkeys(
    [
        "JSC",
        "PJSC",
        "OJSC",
        "CJSC",
        "AO",
        "PAO",
        "ZAO",
        "AT",
        "АО",
        "ПАО",
        "ОАО",
        "ЗАО",
        "ВАТ",
    ],
    "jsc",
) | dict.fromkeys(["LLC", "OOO", "TOV", "ООО", "ТОВ"], "llc")


def normalize_text(text: str) -> str:
    letters = (
        c for c in unicodedata.normalize("NFKD", text) if not unicodedata.combining(c)
    )
    return re.sub(r"[\W_]", "", "".join(letters)).upper()


def select_new_terms(terms: Iterable[str], seen_keys: set[str]) -> str:
    selected_terms = []
    for term in terms:
        key = normalize_text(term)
        is_short = len(key) <= 2 and key < "\u0530" and key not in SHORT_FORMS.split()
        if not is_short and key not in seen_keys:
            seen_keys.add(key)
            selected_terms.append(term)
    return "|".join(selected_terms)


def main() -> None:
    input_directory, output_directory = (
        Path(sys.argv[1], "rust/data/names"),
        Path(sys.argv[2]),
    )
    seen_keys, lines = set(ORDINARY_WORDS.split() + COMPOUND_FORMS.split()), []
    seen_keys.update(FORMS_WITH_NAME_WORDS)
    for form in json.loads((input_directory / "org_types.json").read_text()):
        if terms := select_new_terms(
            [form.get("display") or "", *form.get("aliases", [])], seen_keys
        ):
            family = FAMILIES.get(form.get("generic"), "other")
            lines.append(f"{SUBFAMILIES.get(terms.split('|')[0], family)}: {terms}\n")
    symbols = json.loads((input_directory / "symbols.json").read_text())
    groups = [*symbols["org_symbols"].items(), *symbols["org_domains"].items()]
    seen_keys = {"ТАТНЕФТЬ"}
    for name, words in groups:
        if name in ORGANIZATION_GROUPS:
            continue
        if terms := select_new_terms(filter(str.isalpha, words), seen_keys):
            lines.append(f"generic: {terms}\n")
    (output_directory / "rigour.txt").write_text("".join(lines))


main()
