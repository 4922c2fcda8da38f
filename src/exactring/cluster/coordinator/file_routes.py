"""The routes of the job's files. A follower may lack those of an edit, and asks the leader."""

import asyncio
from collections.abc import Awaitable, Callable

from aiohttp import web
from aiohttp.typedefs import Handler

from exactring.cluster.coordinator.driver import LeaderDriver, TermEndedError
from exactring.cluster.settings import CoordinatorSettings
from exactring.datasets.bitmap_cache import BITMAP_PART_BYTES, read_bitmap_part
from exactring.errors import InputError
from exactring.storage.commit_record import hash_content
from exactring.storage.directories.preprocessing_files import (
    PREPROCESSING_DIRECTORY,
    find_preprocessing_file,
)

LeaderHandler = Callable[[web.Request, LeaderDriver], Awaitable[web.StreamResponse]]
_BITMAP_PATH = "/v1/bitmap/{hash:[0-9a-f]{64}}/{part:[0-9]{1,9}}"


def build_bitmap_route(settings: CoordinatorSettings) -> web.RouteDef:
    """Serve the bitmaps of a coordinator that has no other revision than its own."""

    async def get_bitmap_part(request: web.Request) -> web.Response:
        return await _read_bitmap_part(settings, request)

    return web.get(_BITMAP_PATH, get_bitmap_part)


def build_file_routes(
    settings: CoordinatorSettings, route_to_leader: Callable[[LeaderHandler], Handler]
) -> list[web.RouteDef]:
    async def get_bitmap_part(request: web.Request, driver: LeaderDriver) -> web.Response:
        bitmap_hash = request.match_info["hash"]
        is_in_memory = bitmap_hash in driver.leader.revision_files
        if not is_in_memory and bitmap_hash in settings.run.job.list_bitmap_hashes():
            return await _read_bitmap_part(settings, request)
        start = int(request.match_info["part"]) * BITMAP_PART_BYTES
        return web.Response(body=_find_file(driver, bitmap_hash)[start : start + BITMAP_PART_BYTES])

    async def get_preprocessing_file(request: web.Request) -> web.StreamResponse:
        directory, file_hash = settings.run_directory, request.match_info["hash"]
        content = await asyncio.to_thread(find_preprocessing_file, directory, file_hash)
        if content is None:
            return await route_to_leader(_get_revision_file)(request)
        return web.Response(body=content)

    return [
        web.get("/v1/preprocessing/{hash:[0-9a-f]{64}}", get_preprocessing_file),
        web.get(_BITMAP_PATH, route_to_leader(get_bitmap_part)),
        web.get("/v1/lineage/{hash:[0-9a-f]{64}}", route_to_leader(_get_lineage)),
    ]


async def _read_bitmap_part(settings: CoordinatorSettings, request: web.Request) -> web.Response:
    path = settings.run_directory / PREPROCESSING_DIRECTORY / request.match_info["hash"]
    try:
        part = await asyncio.to_thread(read_bitmap_part, path, int(request.match_info["part"]))
    except InputError as error:
        raise web.HTTPNotFound(text="the coordinator has no bitmap with this hash") from error
    return web.Response(body=part)


async def _get_revision_file(request: web.Request, driver: LeaderDriver) -> web.Response:
    return web.Response(body=_find_file(driver, request.match_info["hash"]))


async def _get_lineage(request: web.Request, driver: LeaderDriver) -> web.Response:
    if (published := driver.leader.published) is None:
        raise web.HTTPServiceUnavailable(text="the leader does not know the job's revision yet")
    record = published.record
    if request.match_info["hash"] not in (
        record.job_hashes[-1],
        published.entries[0].job_input_hash,
    ):
        raise web.HTTPConflict(text=f"the run's job is now {record.job_hashes[-1]}; try again")
    lineage = driver.leader.revision_files.get(record.lineage_hash or "", b"")
    if await asyncio.to_thread(hash_content, lineage) != record.lineage_hash:
        driver.end_term("the lineage in memory does not match its hash")
        raise TermEndedError
    return web.Response(body=lineage)


def _find_file(driver: LeaderDriver, file_hash: str) -> bytes:
    if (content := driver.leader.revision_files.get(file_hash)) is not None:
        return content
    if driver.leader.published is None:
        raise web.HTTPServiceUnavailable(text="the leader does not know the job's revision yet")
    raise web.HTTPNotFound(text="the coordinator has no file with this hash")
