"""Usage: write_independent_queries.py SDN_XML EU_XML UN_XML OFSI_CSV

Writes variants of the listed names. The rules were written without reading Curlew's.
"""

import csv
import random
import re
import sys
import xml.etree.ElementTree as ET
from collections.abc import Iterator

# Each row has the spelled-out forms and the abbreviations of one legal form.
FORM_TEXTS = [
    (
        "public joint stock company|public joint-stock company|publichnoe aktsionernoe obshchestvo|публичное акционерное общество",
        "PJSC|PAO|P.J.S.C.|ПАО",
    ),
    (
        "open joint stock company|open joint-stock company|otkrytoe aktsionernoe obshchestvo|открытое акционерное общество",
        "OJSC|OAO|ОАО",
    ),
    (
        "closed joint stock company|closed joint-stock company|zakrytoe aktsionernoe obshchestvo|закрытое акционерное общество",
        "CJSC|ZAO|ЗАО",
    ),
    (
        "joint stock company|joint-stock company|aktsionernoe obshchestvo|aktsionernoye obshchestvo|акционерное общество",
        "JSC|AO|J.S.C.|АО|Joint Stock Co.",
    ),
    (
        "limited liability company|obshchestvo s ogranichennoi otvetstvennostyu|obshchestvo s ogranichennoy otvetstvennostyu|общество с ограниченной ответственностью",
        "LLC|L.L.C.|OOO|ООО|Limited Liability Co",
    ),
    (
        "federal state unitary enterprise|federalnoe gosudarstvennoe unitarnoe predpriyatie|федеральное государственное унитарное предприятие",
        "FSUE|FGUP|ФГУП",
    ),
    ("state unitary enterprise|государственное унитарное предприятие", "SUE|GUP|ГУП"),
    (
        "autonomous non-commercial organization|autonomous non-profit organization|автономная некоммерческая организация",
        "ANO|АНО",
    ),
    (
        "tovarystvo z obmezhenoyu vidpovidalnistyu|товариство з обмеженою відповідальністю",
        "TOV|ТОВ",
    ),
    ("limited liability partnership", "LLP"),
    ("limited partnership", "LP|L.P."),
    ("public limited company", "PLC|P.L.C."),
    ("company limited", "Co., Ltd.|Co Ltd|Co. Ltd|Co., Limited|Co.,Ltd"),
    ("private limited", "Pvt Ltd|Pte. Ltd.|Pte Ltd|Pvt. Ltd."),
    ("proprietary limited", "Pty Ltd|(Pty) Ltd"),
    ("limited", "Ltd|Ltd."),
    ("incorporated", "Inc|Inc."),
    ("corporation", "Corp|Corp."),
    ("company", "Co|Co."),
    ("establishment", "Est."),
    (
        "sociedad anonima de capital variable|Sociedad Anónima de Capital Variable",
        "S.A. de C.V.|SA de CV",
    ),
    (
        "sociedad anonima promotora de inversion de capital variable",
        "S.A.P.I. de C.V.|SAPI de CV",
    ),
    (
        "sociedad de responsabilidad limitada de capital variable",
        "S. de R.L. de C.V.|S de RL de CV",
    ),
    ("sociedad por acciones simplificada", "S.A.S.|SAS"),
    ("sociedad anonima cerrada", "S.A.C."),
    ("compania anonima", "C.A."),
    ("sociedad anonima|Société Anonyme|Sociedad Anónima", "S.A.|SA"),
    ("sociedad limitada", "S.L.|SL"),
    ("limitada", "Ltda.|Ltda"),
    ("sociedad civil", "S.C."),
    (
        "société à responsabilité limitée|societe a responsabilite limitee",
        "SARL|S.A.R.L.|S.à r.l.",
    ),
    ("societe anonyme libanaise", "SAL|S.A.L."),
    ("società a responsabilità limitata", "S.R.L.|SRL"),
    ("società per azioni", "S.p.A."),
    (
        "Gesellschaft mit beschränkter Haftung|Gesellschaft mit beschraenkter Haftung",
        "GmbH|G.m.b.H.",
    ),
    ("Aktiengesellschaft", "AG|A.G."),
    ("besloten vennootschap", "B.V.|BV"),
    ("naamloze vennootschap", "N.V.|NV"),
    ("anonim sirketi|Anonim Şirketi", "A.S.|A.Ş."),
    ("limited sirketi|Limited Şirketi", "Ltd. Sti.|Ltd Sti|Ltd. Şti."),
    ("sendirian berhad", "Sdn Bhd|Sdn. Bhd."),
    ("perseroan terbatas", "PT|PT."),
    ("free zone establishment", "FZE"),
    ("free zone company", "FZCO|FZC"),
    ("free zone limited liability company", "FZ-LLC|FZ LLC"),
    ("spolecnost s rucenim omezenym", "s.r.o.|SRO"),
    ("drustvo s ogranicenom odgovornoscu", "d.o.o.|DOO"),
    ("spółka z ograniczoną odpowiedzialnością", "Sp. z o.o."),
    ("osakeyhtiö", "Oy"),
    ("aktiebolag", "AB"),
    ("korlátolt felelősségű társaság", "Kft|Kft."),
    ("osaühing", "OU|OÜ"),
]
FORMS = [(a.split("|"), b.split("|")) for a, b in FORM_TEXTS]
SPELLINGS = sorted(
    (
        (s, is_long, row)
        for row in FORMS
        for is_long, part in zip((True, False), row)
        for s in part
    ),
    key=lambda x: -len(x[0]),
)
TITLES = {
    "English title": "Mr|Mr.|MRS|Ms.|Miss|Dr|Prof.|Sir|Professor|Doctor|Madam|Rev.|Hon.",
    "European title": "Herr|Frau|Herrn|Monsieur|Mme|Madame|Mlle|Sr.|Sra.|Señor|Sig.|Dott.|Ing.|Lic.|Dhr.|Mevr.|Dipl.-Ing.|Herr Dr.",
    "rank or honorific": "Gen.|General|Col.|Maj. Gen.|Lt. Col.|Brig.|Capt.|Admiral|Sheikh|Haji|Mullah|H.E.|Eng.|Shri|Alhaji|Ayatollah",
}


def iter_entries(
    sdn_path: str, eu_path: str, un_path: str, ofsi_path: str
) -> Iterator[tuple[bool, str, str, str]]:
    """Yields (is_primary, kind, given names, family name or whole name)."""

    def get_text(element: ET.Element, tag: str) -> str:
        return (element.findtext("{*}" + tag) or "").strip()

    for entry in ET.parse(sdn_path).findall("{*}sdnEntry"):
        kind = get_text(entry, "sdnType")
        for name in [entry, *entry.findall(".//{*}aka")]:
            yield (
                name is entry,
                kind,
                get_text(name, "firstName"),
                get_text(name, "lastName"),
            )
    for entry in ET.parse(eu_path).findall("{*}sanctionEntity"):
        kind = (
            "Individual"
            if entry.findall("{*}subjectType")[0].get("code") == "person"
            else "Entity"
        )
        for index, name in enumerate(entry.findall("{*}nameAlias")):
            if name.get("lastName") and name.get("firstName"):
                yield (
                    index == 0,
                    kind,
                    f"{name.get('firstName')} {name.get('middleName', '')}",
                    name.get("lastName", ""),
                )
            else:
                yield index == 0, kind, "", name.get("wholeName", "")
    root = ET.parse(un_path)
    for kind in ("Individual", "Entity"):
        for entry in root.iter(kind.upper()):
            parts = [
                text
                for ordinal in ("FIRST", "SECOND", "THIRD", "FOURTH")
                if (text := get_text(entry, ordinal + "_NAME"))
            ]
            yield True, kind, " ".join(parts[:-1]), parts[-1]
            yield from (
                (False, kind, "", alias.text)
                for alias in entry.iter("ALIAS_NAME")
                if alias.text
            )
    with open(ofsi_path, encoding="utf-8-sig") as file:
        next(file)
        for row in csv.DictReader(file):
            kind = row["Group Type"].replace("Ship", "Vessel")
            yield (
                row["Alias Type"] == "Primary name",
                kind,
                " ".join(row[f"Name {i}"] for i in range(1, 6)),
                row["Name 6"],
            )


def iter_form_variants(name: str) -> Iterator[tuple[str, str]]:
    for spelling, is_long, (long_forms, short_forms) in SPELLINGS:
        is_suffix = name.lower().endswith(" " + spelling.lower())
        if is_suffix or name.lower().startswith(spelling.lower() + " "):
            break
    else:
        yield "form added", f"{name} {('Ltd', 'LLC', 'JSC', 'Inc')[len(name) % 4]}"
        return
    remainder = (name[: -len(spelling)] if is_suffix else name[len(spelling) :]).strip(
        " ,"
    )

    def is_cyrillic(text: str) -> bool:
        return bool(re.search("[а-яА-Я]", text))

    def attach_form(forms: list[str], is_suffix: bool) -> str:
        form = random.choice(
            [form for form in forms if is_cyrillic(form) == is_cyrillic(spelling)]
        )
        return f"{remainder} {form}" if is_suffix else f"{form} {remainder}"

    respelled = attach_form(short_forms if is_long else long_forms, is_suffix)
    yield "form abbreviated" if is_long else "form expanded", respelled
    yield "form replaced by Co", f"{remainder} Co"
    yield (
        "form replaced by any",
        f"{remainder} {('Ltd', 'GmbH', 'SA', 'Inc')[len(name) % 4]}",
    )
    yield "form dropped", remainder
    yield "form moved", attach_form([spelling], not is_suffix)
    yield "form abbreviated and moved", attach_form(short_forms, not is_suffix)
    yield "form in brackets", f"{remainder} ({spelling})"
    if len(respelled) > 35:
        yield "form respelled, then cut", respelled[:35]


def iter_variants(kind: str, given: str, family: str) -> Iterator[tuple[str, str]]:
    name = f"{given} {family}".strip()
    yield "listed", name
    if len(name) > 35:
        yield "cut", name[:35]
    if "&" in name:
        yield "& as and", name.replace("&", " and ")
    if re.search(" and ", name, re.IGNORECASE):
        yield (
            "and as &",
            re.sub(" and ", random.choice([" & ", "&"]), name, flags=re.IGNORECASE),
        )
        yield "and as +", re.sub(" and ", " + ", name, flags=re.IGNORECASE)
    if re.search(r"\w.*\(.*\)", name):
        yield "bracketed text dropped", re.sub(r"\([^()]*\)", " ", name)
        yield "brackets dropped", re.sub("[()]", " ", name)
    if kind == "Entity":
        yield from iter_form_variants(name)
        yield (
            "bracketed text added",
            name + random.choice([" (Dubai Branch)", " (RU)", " [head office]"]),
        )
    if kind == "Vessel":
        yield (
            "vessel prefix",
            random.choice(
                [
                    "MV",
                    "M/V",
                    "M.V.",
                    "MT",
                    "M/T",
                    "m.t.",
                    "MS",
                    "Vessel",
                    "Motor Tanker",
                    "F/V",
                    "LPG/C",
                    "SS",
                ]
            )
            + " "
            + name,
        )
    if kind == "Individual":
        for label, titles in TITLES.items():
            yield label, f"{random.choice(titles.split('|'))} {name}"
        if given:
            first, *middle = given.split()
            yield "family name first", f"{family}, {given}"
            yield "family name first, title last", f"{family}/{given} MR"
            yield "family name first, title within", f"{family}, Dr. {given}"
            if len(name) > 35:
                yield (
                    "family name first, then cut",
                    f"{family}{random.choice([', ', ' '])}{given}"[:35],
                )
            if len(name) > 32:
                yield "title, then cut", f"MR {name}"[:35]
            if middle:
                yield "middle names dropped", f"{first} {family}"
                yield "middle names dropped, family name first", f"{family} {first}"
                yield "middle names dropped, title", f"Mr {first} {family}"
                yield (
                    "middle initials",
                    f"{first} {' '.join(word[0] + '.' for word in middle)} {family}",
                )
            if len(middle) > 1:
                middle.pop(random.randrange(len(middle)))
                yield (
                    "one of several middle names dropped",
                    " ".join([first, *middle, family]),
                )


random.seed(4)
queries = set()
for is_primary, kind, given, family in iter_entries(*sys.argv[1:]):
    for label, query in iter_variants(
        kind, " ".join(given.split()), " ".join(family.split())
    ):
        if query.strip():
            queries.add(
                (label + ("" if is_primary else " (alias)"), " ".join(query.split()))
            )
for label, query in sorted(queries):
    print(label, query, sep="\t")
