"""Print curlew_client/schemas.py from the OpenAPI document of a gateway.

Usage: python3 generate_schemas.py CLIENT_CONFIG > schemas.tmp
"""

import json
import sys
from pathlib import Path
from typing import Any

from curlew_client import Client

ROOT_SCHEMAS = [
    "AdviceOutcome",
    "AdviceReceiptOutcome",
    "DayHeadroom",
    "DayReport",
    "DayTotals",
    "PaymentCheckOutcome",
    "PaymentLookupOutcome",
    "PaymentRecord",
    "PaymentResult",
    "StatementRecord",
    "StatementResult",
    "VerdictEvent",
    "VoidOutcome",
]
SCALAR_TYPES = {"string": "str", "integer": "int", "boolean": "bool", "null": "None"}
HEADER = '''"""The API's bodies. generate_schemas.py writes this file."""

# fmt: off
from typing import Any, Literal, NotRequired, TypedDict
'''


class Generator:
    """Collects definitions, each after those that it uses."""

    def __init__(self, schemas: dict[str, Any]) -> None:
        self.schemas = schemas
        self.definitions: dict[str, str] = {}

    def format_type(self, schema: dict[str, Any]) -> str:
        if "$ref" in schema:
            return self.define_schema(schema["$ref"].rsplit("/", 1)[1])
        if "oneOf" in schema:
            return " | ".join(map(self.format_type, schema["oneOf"]))
        if "enum" in schema:
            return f"Literal{json.dumps(schema['enum'])}"
        match schema.get("type"):
            case list(types):
                members = ({**schema, "type": name} for name in types)
                return " | ".join(map(self.format_type, members))
            case "array":
                return f"list[{self.format_type(schema['items'])}]"
            case "object":
                return "dict[str, Any]"
            case name:
                return SCALAR_TYPES.get(str(name), "Any")

    def define_schema(self, name: str) -> str:
        if name in self.definitions:
            return name
        schema = self.schemas[name]
        if "allOf" not in schema and "properties" not in schema:
            self.definitions[name] = f"{name} = {self.format_type(schema)}"
            return name
        parts = schema.get("allOf", [schema])
        bases = [self.format_type(part) for part in parts if "$ref" in part]
        lines = [f"class {name}({', '.join(bases) or 'TypedDict'}):"]
        for part in parts:
            for field, field_schema in part.get("properties", {}).items():
                annotation = self.format_type(field_schema)
                if field not in part.get("required", []):
                    annotation = f"NotRequired[{annotation}]"
                lines.append(f"    {field}: {annotation}")
        self.definitions[name] = "\n".join(lines)
        return name


if __name__ == "__main__":
    document = Client(Path(sys.argv[1])).send_request("/openapi.json")
    generator = Generator(document["components"]["schemas"])
    for root in ROOT_SCHEMAS:
        generator.define_schema(root)
    print(
        HEADER,
        *(f"{text}\n" for text in generator.definitions.values()),
        sep="\n",
        end="",
    )
