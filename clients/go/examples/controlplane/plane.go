package main

import (
	"context"
	"errors"

	"stratum.example/stratum"
)

// Plane keeps services on hosts. Each operation is one transaction, so a client that dies leaves
// nothing half done, and nobody has to sweep up. docs/designing-keys.md explains the tables.
type Plane struct {
	client *stratum.Client
	// By name: its tenant, address and host.
	services *stratum.Table
	// The row "" has the services that are left of its quota. The others are its services, by name.
	tenants *stratum.Table
	// Likewise, with the slots that are left.
	hosts *stratum.Table
	// Each that is in use, with its service.
	addresses *stratum.Table
}

// Create fails as [stratum.ErrConditionFailed] if the name or the address is taken, or the tenant or the
// host has no room. It reads nothing, so it never has to run again, however busy those are.
func (p Plane) Create(ctx context.Context, name, tenant, host, address string) error {
	service := stratum.Columns{"tenant": tenant, "host": host, "address": address}
	_, err := p.client.Transact(ctx, new(stratum.Transaction).
		Write(p.tenants, tenant, enter(name)...).
		Write(p.hosts, host, enter(name)...).
		Write(p.addresses, address, stratum.Put("", stratum.Columns{"service": name}).IfVersion(0)).
		Write(p.services, name, stratum.Put("", service).IfVersion(0)))
	return err
}

// Move reads only the service's own row, and runs again if that has changed meanwhile.
func (p Plane) Move(ctx context.Context, name, host string) error {
	return p.client.Transaction(ctx, func(t *stratum.Draft) error {
		service, err := t.Get(p.services, name, "")
		if err != nil || service.Columns["host"] == host {
			return err
		}
		t.Write(p.hosts, service.Columns["host"].(string), leave(name)...)
		t.Write(p.hosts, host, enter(name)...)
		t.Write(p.services, name, stratum.Update("", stratum.Columns{"host": host}))
		return nil
	})
}

// Delete gives back all that the service had. It is no error if there is none.
func (p Plane) Delete(ctx context.Context, name string) error {
	return p.client.Transaction(ctx, func(t *stratum.Draft) error {
		service, err := t.Get(p.services, name, "")
		if errors.Is(err, stratum.ErrNoSuchRow) {
			return nil
		} else if err != nil {
			return err
		}
		t.Write(p.tenants, service.Columns["tenant"].(string), leave(name)...)
		t.Write(p.hosts, service.Columns["host"].(string), leave(name)...)
		t.Write(p.addresses, service.Columns["address"].(string), stratum.Delete(""))
		t.Write(p.services, name, stratum.Delete(""))
		return nil
	})
}

func enter(name string) []stratum.Mutation {
	return []stratum.Mutation{stratum.Add("", "left", -1).If(stratum.AtLeast("left", 1)), stratum.Put(name, nil)}
}

func leave(name string) []stratum.Mutation {
	return []stratum.Mutation{stratum.Add("", "left", 1), stratum.Delete(name)}
}
