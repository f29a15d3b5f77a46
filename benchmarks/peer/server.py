"""The peer of the benchmark: a pool of htslib readers behind the routes that `fedvar bench` uses."""

import argparse
import gc
import resource
from pathlib import Path

import orjson
import uvloop
from aiohttp import web

from federation import Document, Federation


def create_application(federation: Federation) -> web.Application:
    # The document and the rows of each query, by ID.
    queries: list[tuple[bytes, list[Document]]] = []
    routes = web.RouteTableDef()

    def create_response(body: bytes) -> web.Response:
        return web.Response(body=body, content_type="application/json")

    @routes.get("/readyz")
    async def get_readiness(_request: web.Request) -> web.Response:
        return web.Response()

    @routes.post("/v1/queries")
    async def submit_query(request: web.Request) -> web.Response:
        query = orjson.loads(await request.read())
        result, sites, rows = await federation.answer_query(query)
        document = {"id": str(len(queries)), "state": "complete", "catalog_version": 0, "matching": "normalized"}
        body = orjson.dumps(
            document | {"query": query, "result": result, "sites": sites, "incomplete_sites": [], "has_read_site": True}
        )
        queries.append((body, rows))
        return create_response(body)

    @routes.get("/v1/queries/{id}")
    async def get_query(request: web.Request) -> web.Response:
        return create_response(queries[int(request.match_info["id"])][0])

    @routes.get("/v1/queries/{id}/records")
    async def get_records(request: web.Request) -> web.Response:
        rows = queries[int(request.match_info["id"])][1]
        start = int(request.query["cursor"])
        end = start + int(request.query["limit"])
        return create_response(
            orjson.dumps({"records": rows[start:end], "next_cursor": str(end) if end < len(rows) else None})
        )

    async def connect_readers(_application: web.Application) -> None:
        await federation.connect_readers()

    application = web.Application()
    application.add_routes(routes)
    application.on_startup.append(connect_readers)
    return application


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--federation", type=Path, required=True, help="directory of `fedvar synth`")
    parser.add_argument("--site-urls", required=True, help="comma-separated, in the order of the manifest")
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--readers", type=int, default=4, help="reader processes for each site")
    parser.add_argument("--task-length", type=int, default=1_000_000, help="bases that one reader takes from a scan")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    # Full collections over the stored rows would stop the event loop, and no code here creates cycles.
    gc.disable()
    federation = Federation(
        arguments.federation, arguments.site_urls.split(","), arguments.readers, arguments.task_length
    )
    application = create_application(federation)
    web.run_app(
        application, host="127.0.0.1", port=arguments.port, loop=uvloop.new_event_loop(), print=None, backlog=4096
    )


if __name__ == "__main__":
    main()
