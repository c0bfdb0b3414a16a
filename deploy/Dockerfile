# Build from the repository root: docker build -f deploy/Dockerfile -t quorate:0.6.0 .
FROM golang:1.26 AS build
WORKDIR /source
COPY go.mod go.sum ./
RUN go mod download
COPY api api
COPY client client
COPY cmd cmd
COPY internal internal
COPY deploy/build-binary.sh deploy/
ARG VERSION
RUN deploy/build-binary.sh /image/usr/bin/quorate \
    && install -d -o 10001 -g 10001 /image/var/lib/quorate /image/run/quorate \
    && install -d -m 1777 /image/tmp \
    && install -D -m 644 -t /image/etc/ssl/certs /etc/ssl/certs/ca-certificates.crt

FROM scratch
COPY --from=build /image /
USER 10001:10001
ENV QUORATE_DATA_DIR=/var/lib/quorate QUORATE_RUNTIME_DIR=/run/quorate
VOLUME /var/lib/quorate
EXPOSE 4001 4002 4003
ENTRYPOINT ["/usr/bin/quorate"]
CMD ["serve"]
