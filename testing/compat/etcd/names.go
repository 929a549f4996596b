package main

import (
	"fmt"
	"os"
	"strings"

	_ "go.etcd.io/etcd/server/v3/etcdserver/api/v3election/v3electionpb"
	_ "go.etcd.io/etcd/server/v3/etcdserver/api/v3lock/v3lockpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
)

// Walks each method's two messages, and holds every field and enum value to etcd's of that number.
func names(methodsFile, descriptorsFile string) {
	var set descriptorpb.FileDescriptorSet
	must(0, proto.Unmarshal(must(os.ReadFile(descriptorsFile)), &set))
	files := must(protodesc.NewFiles(&set))
	ours := func(name string) protoreflect.MessageDescriptor {
		return must(files.FindDescriptorByName(protoreflect.FullName("etcd." + name))).(protoreflect.MessageDescriptor)
	}
	walk := nameWalk{seen: map[[2]protoreflect.FullName]bool{}}
	for line := range strings.Lines(string(must(os.ReadFile(methodsFile)))) {
		if words := strings.Fields(line); words[0] != "#" {
			name := protoreflect.FullName(strings.ReplaceAll(words[1][1:], "/", "."))
			method := must(protoregistry.GlobalFiles.FindDescriptorByName(name)).(protoreflect.MethodDescriptor)
			walk.message(ours(words[2]), method.Input())
			walk.message(ours(words[3]), method.Output())
		}
	}
	expect(len(walk.differences) == 0, "%s", strings.Join(walk.differences, "\n"))
	expect(len(walk.seen) > 80, "only %d messages were compared", len(walk.seen))
}

type nameWalk struct {
	seen        map[[2]protoreflect.FullName]bool
	differences []string
}

func (walk *nameWalk) message(ours, theirs protoreflect.MessageDescriptor) {
	pair := [2]protoreflect.FullName{ours.FullName(), theirs.FullName()}
	if walk.seen[pair] {
		return
	}
	walk.seen[pair] = true
	for index := range ours.Fields().Len() {
		field := ours.Fields().Get(index)
		other := theirs.Fields().ByNumber(field.Number())
		if have, want := inJSON(field), inJSON(other); have != want {
			walk.differences = append(walk.differences, fmt.Sprintf("%s has %s, not %s", theirs.FullName(), want, have))
		} else if field.Message() != nil {
			walk.message(field.Message(), other.Message())
		}
	}
}

// All about a field that shows in JSON.
func inJSON(field protoreflect.FieldDescriptor) string {
	if field == nil {
		return "no such field"
	}
	values := map[protoreflect.EnumNumber]protoreflect.Name{}
	for index := 0; field.Enum() != nil && index < field.Enum().Values().Len(); index++ {
		value := field.Enum().Values().Get(index)
		values[value.Number()] = value.Name()
	}
	return fmt.Sprintf("%v %v %s (%s) %v", field.Cardinality(), field.Kind(), field.Name(), field.JSONName(), values)
}
