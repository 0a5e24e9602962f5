# From the repository's root: docker build -f deploy/Dockerfile -t stemma .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -ldflags=-s -o /out/stemma ./cmd/stemma
RUN mkdir /out/data /out/root && mkdir -m 1777 /out/root/tmp

FROM scratch
# The public authorities are for S3 over HTTPS.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/stemma /stemma
# Backups, restores and salvage use /tmp. A directory keeps its mode only if its parent is copied.
COPY --from=build /out/root/ /
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
ENV STEMMA_DIR=/data
VOLUME /data
# A node's clients and peers; a control process's callers and etcd.
EXPOSE 9400 9401 9410 9411
ENTRYPOINT ["/stemma"]
