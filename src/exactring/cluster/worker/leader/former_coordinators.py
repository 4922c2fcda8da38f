"""Telling the URLs that the run's workers once listed that it goes on (journal/other-stores.md).

A coordinator there hears no voter, and would otherwise take them for lost.
"""

import asyncio
import time
from contextlib import suppress
from typing import NoReturn

import aiohttp
import msgspec

from exactring.cluster.network.connector import UserCheckingConnector
from exactring.cluster.protocol import RUN_NOTICE_PATH, RunNotice
from exactring.cluster.worker.resources import Resources
from exactring.errors import ExactringError
from exactring.system.background import ThreadExecutor

NOTICE_INTERVAL_S = 1.0  # below a new leader's RECONNECTION_WAIT_S
NOTICES_PER_INTERVAL = 16  # at each URL; a larger cluster's machines send less often
NOTICE_TIMEOUT_S = 1.0


async def notify_former_coordinators(resources: Resources) -> NoReturn:
    if resources.settings.worker_index:
        await asyncio.Event().wait()
    own_urls = resources.settings.coordinator_urls
    loop, thread = asyncio.get_running_loop(), ThreadExecutor(1, "notice")
    connector = UserCheckingConnector(ssl=resources.tls.client if resources.tls else True)
    timeout = aiohttp.ClientTimeout(total=NOTICE_TIMEOUT_S)
    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        while True:
            start_s, record = time.monotonic(), None
            with suppress(OSError, ExactringError):
                record = await loop.run_in_executor(thread, resources.history.read_published_record)
            if record and (urls := set(record.coordination.former_urls).difference(own_urls)):
                content = msgspec.json.encode(RunNotice(record, own_urls))
                await asyncio.gather(*(_post_notice(session, url, content) for url in urls))
            factor = max(1.0, record.machine_count / NOTICES_PER_INTERVAL) if record else 1.0
            await asyncio.sleep(start_s + factor * NOTICE_INTERVAL_S - time.monotonic())


async def _post_notice(session: aiohttp.ClientSession, url: str, content: bytes) -> None:
    with suppress(aiohttp.ClientError, OSError):
        async with session.post(url + RUN_NOTICE_PATH, data=content, allow_redirects=False):
            pass
