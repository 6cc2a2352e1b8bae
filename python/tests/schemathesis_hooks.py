"""Allows the refusals of schema-valid requests that JSON Schema cannot express."""

import json
import re
from typing import Any

import schemathesis
from schemathesis.core.failures import Failure
from schemathesis.openapi.checks import RejectedPositiveData

EXTERNAL_ID_BYTES_MAX = 128
WAIT_MS_MAX = 60_000


@schemathesis.hook
def before_call(
    context: schemathesis.HookContext, case: schemathesis.Case[Any], kwargs: dict[str, Any]
) -> None:
    """Shortens a valid long poll, which would outlast the request's timeout."""
    wait_ms = str(case.query.get("wait_ms")) if isinstance(case.query, dict) else ""
    if re.fullmatch("[0-9]{2,5}", wait_ms) and int(wait_ms) <= WAIT_MS_MAX:
        case.query["wait_ms"] = 9


@schemathesis.hook
def filter_failure(
    context: schemathesis.HookContext,
    failure: Failure,
    case: schemathesis.Case[Any],
    response: schemathesis.Response,
) -> bool:
    if not isinstance(failure, RejectedPositiveData):
        return True
    detail: str = json.loads(response.content)["detail"]
    # `maxLength` counts characters, and the limit is in bytes.
    length = re.match(r"\S*(?:external_id|group)\S*: has (\d+) bytes", detail)
    return not (
        (length and int(length[1]) > EXTERNAL_ID_BYTES_MAX)
        or re.search(r"reference: .* but this one has \d+$", detail)
        # JSON Schema counts 12.0 as an integer, but its sender may mean major units.
        or re.search(r"invalid type: floating point `\d+\.0`", detail)
        or re.match("cursor: (the cursor is )?not a next_cursor", detail)
        or re.search(r"is an earlier source too$|they name \d+ payers|total of the legs$", detail)
        or re.match(r"as_of: \S+ is in the future|to: the period ends", detail)
        or re.match(r"shards: (expected shard|shard \d+ is)|wait_ms: must be 0 with order", detail)
        # A payroll's reference follows the rules of a file, and its row needs one of two fields.
        or re.match(r"rows\[\d+\]\.(reference|account|external_id|amount): (?!invalid)", detail)
        or re.match(r"\S*(shard: (cannot be given|\d+ is not below)|asset: no asset has)", detail)
        or re.match(r"external_ids?: (expected either it or|is required without)", detail)
        or re.match(r"fee_ceiling: is \d+, but|debit_limits.* has a limit already", detail)
        or re.match(r"batch: the byte length", detail)
        or re.fullmatch(r"sweep_to: .* account \d+ itself", detail)
        or re.fullmatch(r"to: accounts \S+ and \S+ have different assets", detail)
        or re.fullmatch("name: .*a token named .* already exists", detail)
    )
