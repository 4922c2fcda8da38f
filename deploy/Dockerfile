# From the repository's root: docker build --file deploy/Dockerfile --tag exactring .
ARG BASE_IMAGE=debian:bookworm-slim
FROM ${BASE_IMAGE}

RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates python3-venv tini \
    && rm --recursive /var/lib/apt/lists/* \
    && useradd --uid 10001 --user-group --no-create-home --home-dir /tmp exactring

ENV PATH=/opt/exactring/bin:/usr/sbin:/usr/bin:/sbin:/bin EXACTRING_CACHE_DIR=/opt/kernels

COPY pyproject.toml requirements-dev.txt README.md LICENSE /opt/source/
COPY src /opt/source/src
RUN python3 -m venv /opt/exactring \
    && pip install --no-cache-dir --constraint /opt/source/requirements-dev.txt \
        "/opt/source[dask,delta,iceberg,onnx]"

COPY deploy/entrypoint.py /opt/entrypoint.py
RUN python /opt/entrypoint.py --compile && chmod --recursive a+rX /opt/kernels /opt/entrypoint.py

USER 10001:10001
# The kernel discards signals to process 1 until it has a handler, so tini is that process.
ENTRYPOINT ["tini", "--", "python", "/opt/entrypoint.py"]
CMD ["exactring", "--help"]
