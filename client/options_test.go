package client

import (
	"reflect"
	"testing"
)

func TestEveryOptionReachesTheDriver(t *testing.T) {
	for i := range reflect.TypeFor[Options]().NumField() {
		var options Options
		field := reflect.ValueOf(&options).Elem().Field(i)
		field.Set(notZero(field.Type()))
		name := reflect.TypeFor[Options]().Field(i).Name
		switch name {
		case "Hook": // this package calls it
			continue
		case "Login":
			name = "Renew"
		}
		if reflect.ValueOf(options.forDriver()).FieldByName(name).IsZero() {
			t.Errorf("%s is dropped", name)
		}
	}
}

func notZero(of reflect.Type) reflect.Value {
	switch of.Kind() {
	case reflect.Slice:
		return reflect.MakeSlice(of, 1, 1)
	case reflect.Pointer:
		return reflect.New(of.Elem())
	case reflect.Func:
		return reflect.MakeFunc(of, nil)
	case reflect.Bool:
		return reflect.ValueOf(true)
	default:
		return reflect.ValueOf(1).Convert(of)
	}
}
