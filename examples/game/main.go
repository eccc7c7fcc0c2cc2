// Command game is a small game backend on Tallow's Go client. game.go and trade.go have all
// that concerns Tallow; this file puts it behind HTTP, without authentication.
//
//	go run ./examples/game -seeds 127.0.0.1:6383
//	curl localhost:8080/matches -d '{"id":"m1","season":1,"ended":"'$(date -u +%FT%TZ)'","points":{"alice":25,"bob":10}}'
//	curl localhost:8080/trades -d '{"id":"t1","buyer":"alice","seller":"bob","price":20}'
//	curl -X PUT localhost:8080/players/bob/friends/alice
//	curl localhost:8080/seasons/1/players/bob/friends
//	curl -X POST localhost:8080/seasons/1/end
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"log"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"lanternfall.example/tallow/client"
)

func main() {
	seeds := flag.String("seeds", "127.0.0.1:6383", "client addresses of some nodes, separated by commas")
	listen := flag.String("listen", "127.0.0.1:8080", "address to serve HTTP on")
	flag.Parse()
	store, err := client.New(client.Options{Seeds: strings.Split(*seeds, ","), Password: os.Getenv("TALLOW_PASSWORD")})
	if err != nil {
		log.Fatal(err)
	}
	server := http.Server{Addr: *listen, Handler: routes(Game{store}), ReadTimeout: 10 * time.Second}
	log.Fatal(server.ListenAndServe())
}

var errBadRequest = errors.New("bad request")

func routes(game Game) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /matches", endpoint(func(r *http.Request) (any, error) {
		var match Match
		if json.NewDecoder(r.Body).Decode(&match) != nil || !match.valid() {
			return nil, errBadRequest
		}
		return "counted", game.EndMatch(r.Context(), match)
	}))
	mux.Handle("POST /trades", endpoint(func(r *http.Request) (any, error) {
		var trade Trade
		if json.NewDecoder(r.Body).Decode(&trade) != nil || !trade.valid() {
			return nil, errBadRequest
		}
		return "paid", game.Pay(r.Context(), trade)
	}))
	mux.Handle("GET /players/{player}/gold", endpoint(func(r *http.Request) (any, error) { return game.Gold(r.Context(), r.PathValue("player")) }))
	mux.Handle("PUT /players/{player}/friends/{friend}", endpoint(func(r *http.Request) (any, error) {
		return "followed", game.Follow(r.Context(), r.PathValue("player"), r.PathValue("friend"))
	}))
	mux.Handle("GET /season", endpoint(func(r *http.Request) (any, error) { return game.Season(r.Context()) }))
	mux.Handle("GET /seasons/{season}/top", inSeason(func(r *http.Request, season int) ([]Row, error) {
		return game.Top(r.Context(), season, 10)
	}))
	mux.Handle("GET /seasons/{season}/players/{player}", inSeason(func(r *http.Request, season int) ([]Row, error) {
		return game.Around(r.Context(), season, r.PathValue("player"), 1)
	}))
	mux.Handle("GET /seasons/{season}/players/{player}/friends", inSeason(func(r *http.Request, season int) ([]Row, error) {
		return game.FriendsBoard(r.Context(), season, r.PathValue("player"))
	}))
	mux.Handle("POST /seasons/{season}/end", inSeason(func(r *http.Request, season int) ([]Row, error) {
		return game.EndSeason(r.Context(), season)
	}))
	return http.MaxBytesHandler(mux, 64<<10)
}

// An endpoint returns a value to send as JSON.
type endpoint func(*http.Request) (any, error)

func (e endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	result, err := e(r)
	if err != nil {
		http.Error(w, err.Error(), status(err))
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result)
}

func inSeason(handle func(*http.Request, int) ([]Row, error)) endpoint {
	return func(r *http.Request) (any, error) {
		season, err := strconv.Atoi(r.PathValue("season"))
		if err != nil || season < 1 {
			return nil, errBadRequest
		}
		return handle(r, season)
	}
}

// status tells the caller whether to try again: only after 503.
func status(err error) int {
	switch {
	case errors.Is(err, client.ErrNull), errors.Is(err, errFutureSeason):
		return http.StatusNotFound
	case errors.Is(err, client.ErrFrozen), errors.Is(err, client.ErrIDReused), errors.Is(err, client.ErrIDExpired), errors.Is(err, errTooLittleGold):
		return http.StatusConflict
	case errors.Is(err, errBadRequest), errors.Is(err, client.Error("ERR")):
		return http.StatusBadRequest
	}
	return http.StatusServiceUnavailable
}
