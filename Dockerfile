FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
RUN CGO_ENABLED=0 go build -trimpath -o /tallow ./cmd/tallow

# Alpine has the root certificates that S3 needs, and the tools for health checks and the chart's set-up step.
FROM alpine:3
RUN install -d -o 10001 -g 10001 /data /var/cache/tallow
COPY --from=build /tallow /usr/local/bin/tallow
USER 10001:10001
ENTRYPOINT ["tallow"]
