package main

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lanternfall.example/tallow/client"
	"lanternfall.example/tallow/internal/testing/testcluster"
)

func start(t *testing.T) (*testcluster.Cluster, *client.Client) {
	cluster := testcluster.Start(t, testcluster.Options{})
	store, err := client.New(client.Options{Seeds: cluster.Seeds(), Timeout: testcluster.Patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return cluster, store
}

func TestAMatchCountsForAllOrNoneAsTheSeasonCloses(t *testing.T) {
	_, store := start(t)
	game := Game{store}
	const servers, players = 16, 10
	for season := 1; season <= 10; season++ {
		var counted atomic.Int64
		var reporters sync.WaitGroup
		for server := range servers {
			reporters.Go(func() {
				for number := 0; ; number++ {
					match := Match{ID: fmt.Sprint(season, "-", server, "-", number), Season: season, Ended: time.Now(), Points: map[string]int64{}}
					for player := range players {
						match.Points[fmt.Sprint(match.ID, "/", player)] = 5
					}
					if err := cmp.Or(game.EndMatch(t.Context(), match), game.EndMatch(t.Context(), match)); err != nil {
						if !errors.Is(err, client.ErrFrozen) {
							t.Error(err)
						}
						return
					}
					if counted.Add(1) == servers {
						_, err := game.EndSeason(t.Context(), season)
						if err != nil {
							t.Error(err)
						}
					}
				}
			})
		}
		reporters.Wait()
		if credited, err := store.ZCard(t.Context(), boardKey(season)); err != nil || credited != counted.Load()*players {
			t.Fatalf("%d matches counted, and the board has %d players, %v", counted.Load(), credited, err)
		}
	}
}

func TestTradesCannotOverdrawAWallet(t *testing.T) {
	_, store := start(t)
	game := Game{store}
	if err := game.EndMatch(t.Context(), Match{ID: "m", Season: 1, Ended: time.Now(), Points: map[string]int64{"alice": 100}}); err != nil {
		t.Fatal(err)
	}
	var paid atomic.Int64
	var reporters sync.WaitGroup
	for report := range 40 { // each trade is reported twice
		reporters.Go(func() {
			err := game.Pay(t.Context(), Trade{ID: fmt.Sprint(report / 2), Buyer: "alice", Seller: "bob", Price: 30})
			if err == nil {
				paid.Add(1)
			} else if !errors.Is(err, errTooLittleGold) {
				t.Error(err)
			}
		})
	}
	reporters.Wait()
	wallets, err := store.Multi(t.Context(), client.Command{"MGET", playerKey("wallet", "alice"), playerKey("wallet", "bob")})
	if wallets.String() != `*[*["10" "90"]]` || paid.Load() != 6 {
		t.Errorf("%d reports succeeded, and the wallets hold %v, %v", paid.Load(), wallets, err)
	}
}

func TestASeason(t *testing.T) {
	cluster, store := start(t)
	handler, opened := routes(Game{store}), time.Now().Add(-time.Minute)
	expect := func(request, body string, status int, want string) {
		t.Helper()
		method, path, _ := strings.Cut(request, " ")
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(method, path, strings.NewReader(body)))
		if got := response.Body.String(); response.Code != status || !strings.HasPrefix(got, want) {
			t.Fatalf("%s: got %d %s; want %d %s", request, response.Code, got, status, want)
		}
	}
	match := func(number, season int, points string) string {
		ended := opened.Add(time.Duration(number) * time.Second).Format(time.RFC3339)
		return fmt.Sprintf(`{"id":"m%d","season":%d,"ended":%q,"points":{%s}}`, number, season, ended, points)
	}
	// Alice reaches 25 before Zoe, whose name would otherwise put her first.
	const (
		carol = `{"rank":1,"player":"carol","points":40}`
		alice = `{"rank":2,"player":"alice","points":25}`
		zoe   = `{"rank":3,"player":"zoe","points":25}`
		bob   = `{"rank":4,"player":"bob","points":5}`
	)
	board := func(rows ...string) string { return "[" + strings.Join(rows, ",") + "]" }

	first := match(1, 1, `"alice":25,"zoe":10,"bob":5`)
	expect("POST /matches", first, http.StatusOK, "")
	cluster.Primary(boardKey(1)).Kill()
	expect("POST /matches", first, http.StatusOK, "")
	expect("POST /matches", match(2, 1, `"zoe":15,"carol":40`), http.StatusOK, "")
	expect("POST /matches", match(2, 1, `"zoe":99`), http.StatusConflict, "IDREUSED")
	expect("POST /matches", match(5, 1, `"bob":1,"zoe":9007199254740993`), http.StatusBadRequest, "")
	expect("POST /matches", "{", http.StatusBadRequest, "")
	expect("GET /seasons/1/top", "", http.StatusOK, board(carol, alice, zoe, bob))
	expect("GET /seasons/1/players/zoe", "", http.StatusOK, board(alice, zoe, bob))
	expect("GET /seasons/1/players/nobody", "", http.StatusNotFound, "")
	if profile, err := store.HGetAll(t.Context(), "profile:{zoe}"); profile["matches"] != "2" || profile["points"] != "25" {
		t.Errorf("zoe's profile is %v, %v", profile, err)
	}

	expect("PUT /players/bob/friends/alice", "", http.StatusOK, "")
	expect("PUT /players/bob/friends/newcomer", "", http.StatusOK, "")
	expect("GET /seasons/1/players/bob/friends", "", http.StatusOK, board(alice, bob))

	expect("POST /seasons/2/end", "", http.StatusNotFound, "")
	expect("POST /seasons/1/end", "", http.StatusOK, board(carol, alice, zoe))
	expect("POST /seasons/1/end", "", http.StatusOK, board(carol, alice, zoe))
	expect("GET /season", "", http.StatusOK, "2\n")
	expect("POST /matches", match(3, 1, `"bob":100`), http.StatusConflict, "FROZEN")
	expect("GET /players/bob/gold", "", http.StatusOK, "5\n")
	expect("POST /trades", `{"id":"t1","buyer":"bob","seller":"zoe","price":6}`, http.StatusConflict, "the buyer")
	expect("POST /trades", `{"id":"t2","buyer":"bob","seller":"zoe","price":-1}`, http.StatusBadRequest, "")
	expect("POST /trades", `{"id":"t3","buyer":"bob","seller":"zoe","price":5}`, http.StatusOK, "")
	expect("GET /players/zoe/gold", "", http.StatusOK, "30\n")
	expect("POST /matches", first, http.StatusOK, "") // it counted before the freeze
	expect("POST /matches", match(4, 2, `"bob":100`), http.StatusOK, "")
	expect("GET /seasons/2/top", "", http.StatusOK, board(`{"rank":1,"player":"bob","points":100}`))

	expect("POST /matches", match(6, 2, `"}{unter":1,"%7D{unter":2`), http.StatusOK, "")
	expect("POST /matches", match(7, 2, `"":1`), http.StatusBadRequest, "")
	if profile, err := store.HGetAll(t.Context(), playerKey("profile", "}{unter")); profile["points"] != "1" {
		t.Errorf("the profile of a name with braces is %v, %v", profile, err)
	}
	expect("POST /seasons/2/end", "", http.StatusOK, "")
	expect("POST /seasons/3/end", "", http.StatusOK, board())
	expect("POST /matches", match(8, 3, `"bob":1`), http.StatusConflict, "FROZEN")
}
