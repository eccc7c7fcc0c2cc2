package main

import (
	"context"
	"errors"
	"strconv"

	"lanternfall.example/tallow/client"
)

// A Trade moves gold from one player to another.
type Trade struct {
	ID     string `json:"id"`
	Buyer  string `json:"buyer"`
	Seller string `json:"seller"`
	Price  int64  `json:"price"`
}

func (t Trade) valid() bool {
	return isName(t.ID) && isName(t.Buyer) && isName(t.Seller) && t.Price > 0
}

const receiptSeconds = 24 * 60 * 60

var errTooLittleGold = errors.New("the buyer has too little gold")

// Pay never overdraws the buyer's wallet. A trade is paid once however often it is reported within a day: after a failure, report it again.
func (g Game) Pay(ctx context.Context, trade Trade) error {
	for {
		if err := g.tryToPay(ctx, trade); !errors.Is(err, client.ErrConflict) {
			return err
		}
	}
}

// tryToPay fails with client.ErrConflict if the wallet changes between the look at it and the payment.
func (g Game) tryToPay(ctx context.Context, trade Trade) error {
	wallet, receipt := playerKey("wallet", trade.Buyer), "receipt:"+trade.ID
	guarded, err := g.store.Watch(ctx, wallet)
	if err != nil {
		return err
	}
	gold, err := g.Gold(ctx, trade.Buyer)
	if err != nil {
		return err
	}
	// The receipt is read last, since it may be this very trade that has emptied the wallet.
	if isPaid, err := g.store.Exists(ctx, receipt); isPaid || err != nil {
		return err
	}
	if gold < trade.Price {
		return errTooLittleGold
	}
	_, err = guarded.Multi(ctx,
		client.Command{"DECRBY", wallet, trade.Price}.Strict(),
		client.Command{"INCRBY", playerKey("wallet", trade.Seller), trade.Price}.Strict(),
		client.Command{"SET", receipt, trade.Price, "EX", receiptSeconds})
	return err
}

// Gold returns what a player's wallet holds.
func (g Game) Gold(ctx context.Context, player string) (int64, error) {
	text, err := g.store.Get(ctx, playerKey("wallet", player))
	if errors.Is(err, client.ErrNull) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return strconv.ParseInt(text, 10, 64)
}
