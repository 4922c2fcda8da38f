"""The routes of a run's blobs. A follower asks the leader for those that it was not given."""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from aiohttp import web
from aiohttp.typedefs import Handler

from exactring.cluster.coordinator.blobs import CoordinatorBlobs
from exactring.cluster.coordinator.driver import LeaderDriver, TermEndedError
from exactring.datasets.package import decode_package
from exactring.storage.blob_store import PART_BYTES
from exactring.storage.commit_record import EMPTY_HASH, list_revision_blobs

LeaderHandler = Callable[[web.Request, LeaderDriver], Awaitable[web.StreamResponse]]
_HASH = "{hash:[0-9a-f]{64}}"
_PART_PATH = "/v1/{kind:preprocessing|bitmap}/" + _HASH + "/{part:[0-9]{1,9}}"
_DOCUMENT_PATH = "/v1/{kind:lineage|notation|distributions|job|dataset-path}/" + _HASH


def build_input_route(blobs: CoordinatorBlobs) -> web.RouteDef:
    """Serve the blobs of a coordinator that has no other revision than its own."""

    async def get_input(request: web.Request) -> web.StreamResponse:
        if not blobs.is_input(request.match_info["hash"]):
            raise _build_missing_error()
        return await _send_blob(request, blobs, request.match_info["hash"])

    return web.get(_PART_PATH, get_input)


def build_file_routes(
    blobs: CoordinatorBlobs, route_to_leader: Callable[[LeaderHandler], Handler]
) -> list[web.RouteDef]:
    async def get_blob(request: web.Request) -> web.StreamResponse:
        if blobs.is_input(blob_hash := request.match_info["hash"]):
            with suppress(web.HTTPNotFound, web.HTTPServiceUnavailable):
                return await _send_blob(request, blobs, blob_hash)
        return await route_to_leader(get_leader_blob)(request)

    async def get_leader_blob(request: web.Request, driver: LeaderDriver) -> web.StreamResponse:
        blob_hash, publisher = request.match_info["hash"], driver.leader.publisher
        if publisher is None or (history := publisher.latest) is None:
            raise _build_unknown_revision_error()
        is_on_voters = blob_hash in list_revision_blobs(history.record, history.job)
        if not (is_on_voters or blobs.is_input(blob_hash)):
            raise _build_missing_error()
        with suppress(*(web.HTTPNotFound,) if is_on_voters else ()):
            return await _send_blob(request, blobs, blob_hash)
        driver.end_term(f"the file {blob_hash} is damaged, and must be copied from a machine")
        raise TermEndedError

    async def get_document(request: web.Request, driver: LeaderDriver) -> web.StreamResponse:
        """The path has the hash of the job, of its settings or of its dataset."""
        if (history := driver.leader.published) is None:
            raise _build_unknown_revision_error()
        record, kind = history.record, request.match_info["kind"]
        own_hashes = record.job_hashes[-1], history.entries[0].job_input_hash
        if request.match_info["hash"] not in (*own_hashes, history.job.data.dataset_hash):
            raise web.HTTPConflict(text=f"the run's job is now {record.job_hashes[-1]}; try again")
        if kind == "dataset-path":
            return web.Response(text=record.dataset_path or "")
        hashes = {"lineage.json": record.lineage_hash, "job.json": record.paths_hash}
        if record.package_hash:
            hashes |= decode_package(await read_document(record.package_hash)).files
        return web.Response(body=await read_document(hashes.get(f"{kind}.json")))

    async def read_document(blob_hash: str | None) -> bytes:
        if blob_hash is None or blob_hash == EMPTY_HASH:
            return b""
        with suppress(OSError):
            if content := await asyncio.to_thread(blobs.read_blob, blob_hash):
                return content
        raise web.HTTPServiceUnavailable(text=f"the coordinator cannot read the file {blob_hash}")

    return [
        web.get(_PART_PATH, get_blob),
        web.get("/v1/preprocessing/" + _HASH, get_blob, allow_head=False),
        web.get(_DOCUMENT_PATH, route_to_leader(get_document)),
    ]


async def _send_blob(
    request: web.Request, blobs: CoordinatorBlobs, blob_hash: str
) -> web.StreamResponse:
    """Answer with the part that the path names, or else with all parts."""
    part_index = int(request.match_info.get("part", 0))
    try:
        part = await asyncio.to_thread(blobs.read_part, blob_hash, part_index)
    except FileNotFoundError as error:
        raise _build_missing_error() from error
    except OSError as error:
        raise web.HTTPServiceUnavailable(text=f"cannot read {blob_hash}: {error}") from error
    if "part" in request.match_info or len(part) < PART_BYTES:
        return web.Response(body=part)
    await (response := web.StreamResponse()).prepare(request)
    while part:  # an error closes the connection, so the client gets no complete response
        await response.write(part)
        part = await asyncio.to_thread(blobs.read_part, blob_hash, part_index := part_index + 1)
    return response


def _build_missing_error() -> web.HTTPError:
    return web.HTTPNotFound(text="the coordinator has no intact file with this hash")


def _build_unknown_revision_error() -> web.HTTPError:
    return web.HTTPServiceUnavailable(text="the leader does not know the job's revision yet")
