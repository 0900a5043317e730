# One image for replicas, banks and the operator. Build it from the repository's root:
#   docker build --file deploy/Dockerfile --tag fedspectra .
FROM python:3.11-slim-bookworm

RUN apt-get update \
    && apt-get install --yes --no-install-recommends curl \
    && rm -rf /var/lib/apt/lists/*
COPY --from=gcr.io/etcd-development/etcd:v3.5.37 /usr/local/bin/etcd /usr/local/bin/

WORKDIR /source
COPY pyproject.toml requirements-dev.txt README.md ./
COPY src src
RUN pip install --no-cache-dir torch==2.13.0 --index-url https://download.pytorch.org/whl/cpu \
    && pip install --no-cache-dir --constraint requirements-dev.txt . \
    && useradd --uid 10001 --create-home fedspectra \
    && install --directory --owner fedspectra --mode 0700 /data

USER 10001
# The installation is read-only, so Numba needs another directory for its compiled kernels.
ENV NUMBA_CACHE_DIR=/tmp/numba
WORKDIR /data
ENTRYPOINT ["fedspectra"]
