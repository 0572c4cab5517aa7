"""Writes Faker's family names that have the syntax of a BIC, and that start no BIC in `schwifty`.

Usage: write_family_names.py > ../../crates/curlew-formats/data/family-names.txt
"""

import json
import re
import textwrap
import unicodedata
from collections.abc import Iterator
from importlib import import_module
from importlib.metadata import distribution
from pathlib import Path
from pkgutil import iter_modules


def iter_family_names() -> Iterator[str]:
    package = import_module("faker.providers.person")
    for locale in iter_modules(package.__path__):
        provider = import_module(f"{package.__name__}.{locale.name}").Provider
        for attribute, names in vars(provider).items():
            if re.search(r"last_(romanized_)?names", attribute):
                for name in names:
                    letters = unicodedata.normalize("NFKD", name.upper())
                    yield "".join(c for c in letters if not unicodedata.combining(c))


def iter_institution_bics() -> Iterator[str]:
    registry = distribution("schwifty").locate_file("schwifty/bank_registry")
    for path in Path(str(registry)).glob("*.json"):
        banks = json.loads(path.read_text())
        for bank in banks["entries"] if isinstance(banks, dict) else banks:
            yield (bank.get("bic") or "")[:8]


def main() -> None:
    countries = import_module("faker.providers.address").Provider.alpha_2_country_codes
    bics = set(iter_institution_bics())
    names = {
        name
        for name in iter_family_names()
        if re.fullmatch("[A-Z]{8}|[A-Z]{11}", name)
        and name[4:6] in countries
        and name[:8] not in bics
    }
    print(textwrap.fill(" ".join(sorted(names)), 120))


main()
