package main

import (
	"context"
	"fmt"
	"time"

	"lanternfall.example/tallow/internal/controlplane/controller"
	"lanternfall.example/tallow/internal/node"
	"lanternfall.example/tallow/internal/proto/acl"
)

type resetDefaultUserCommand struct {
	Admin adminFlags `embed:""`
}

func (resetDefaultUserCommand) Help() string {
	return `The default user is turned on, gets all permissions, and loses any passwords that ACL SETUSER gave it.
Its password is then the TALLOW_PASSWORD that the nodes were started with. Other users stay as they are. Example:

  tallow reset-default-user`
}

func (c resetDefaultUserCommand) Run(ctx context.Context) error {
	credentials, err := c.Admin.Cluster.credentials()
	if err != nil {
		return err
	}
	committing, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	editor := controller.UserEditor{Controllers: c.Admin.Where.Controllers, Credentials: credentials}
	committed, err := editor.Change(committing, acl.Table.ResetDefault)
	if err != nil {
		return err
	}
	announcer := node.UserAnnouncer{Credentials: credentials}
	if err = announcer.Announce(ctx, committed); err == nil {
		fmt.Println("the default user may do everything, with the nodes' TALLOW_PASSWORD")
	}
	return err
}
