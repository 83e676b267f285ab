"""Calls the Python client for each JSON line of standard input, and prints the result in the HTTP API's form."""

import base64
import dataclasses
import hashlib
import json
import os
import sys

from cutlog import Client, CutlogError, Operation


def convert_value(value):
    if isinstance(value, tuple):
        return [convert_value(element) for element in value] or None
    if not dataclasses.is_dataclass(value):
        return value
    fields = {field.name: convert_value(getattr(value, field.name)) for field in dataclasses.fields(value)}
    if "content" in fields and (content := fields.pop("content")) is not None:
        fields |= {"size": len(content), "sha256": hashlib.sha256(content).hexdigest()}
    if any("\udc80" <= character <= "\udcff" for character in fields.get("path", "")):
        fields["path_base64"] = base64.b64encode(fields.pop("path").encode("utf-8", "surrogateescape")).decode()
    return fields.pop("receipt", {}) | fields.pop("head", {}) | fields


def decode_field(fields, name):
    return fields[name].encode() if name in fields else base64.b64decode(fields[f"{name}_base64"])


def build_operation(fields):
    content = decode_field(fields, "content") if fields["op"] == "put" else None
    path = decode_field(fields, "path").decode("utf-8", "surrogateescape")
    return Operation(fields["op"], path, content, fields.get("base_version"), fields.get("base_sequence"), fields.get("mode"))


def run_query(client, query):
    path, prefix = (base64.b64decode(query[name] or "").decode("utf-8", "surrogateescape") for name in ("path", "prefix"))
    match query["kind"]:
        case "head":
            return {"head": convert_value(client.get_head(query["at"]))}
        case "file":
            return {"entries": [convert_value(client.read_file(path, query["at"]))]}
        case "tree":
            return {"entries": convert_value(tuple(client.list_files(prefix, query["at"])))}
        case "diff":
            return {"differences": convert_value(tuple(client.list_differences(query["from"], query["at"], prefix)))}
    changes = client.list_history(query["from"] or 1, query["at"], agent=query["agent"] or None, path=path or None, prefix=prefix or None)
    return {"changes": convert_value(tuple(changes))}


def run_call(client, agents, method, argument):
    match method:
        case "open":
            agent = agents[argument] = client.open_agent(argument)
            return {"epoch": agent.epoch, "next_sequence": agent.next_sequence}
        case "save":
            files = [build_operation(fields) for fields in argument["files"]]
            return convert_value(agents[argument["agent"]].save(files, argument["message"], requires_previous=argument["requires_previous"], wait=argument["wait"]))
        case "receipt":
            return convert_value(client.get_receipt(*argument))
    return run_query(client, argument)


def serve_calls():
    client, agents = Client(timeout=float(os.environ["DRIVER_TIMEOUT_SECONDS"])), {}
    for line in sys.stdin:
        try:
            response = {"result": run_call(client, agents, *json.loads(line))}
        except CutlogError as error:
            response = {"error": {"code": error.code, "message": error.message}}
        print(json.dumps(response), flush=True)


serve_calls()
