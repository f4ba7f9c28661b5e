// The calls of libperdure.so, for Go. perdure/ops.h says what each operation takes and gives.

package main

/*
#cgo LDFLAGS: -lperdure
#include <stdlib.h>
#include <perdure/perdure.h>
*/
import "C"

import (
	"fmt"
	"syscall"
	"unsafe"
)

// The operations that the worker uses.
const (
	OpenQueue = C.PERDURE_OP_OPEN_QUEUE
	TakeWait  = C.PERDURE_OP_TAKE_WAIT
	Ack       = C.PERDURE_OP_ACK
	SetAside  = C.PERDURE_OP_SET_ASIDE
	Transfer  = C.PERDURE_OP_TRANSFER
)

const usualReplyBytes = 4096

// A Handle is a descriptor of a server's object.
type Handle int32

// A Reply is the outcome of a call that has succeeded.
type Reply struct {
	Numbers []int64
	Strings []string
	Opened  Handle
}

// Attach opens the root of a granted server.
func Attach(server string) (Handle, error) {
	name := C.CString(server)
	defer C.free(unsafe.Pointer(name))
	handle := C.perdure_attach(name)
	if handle < 0 {
		return -1, fmt.Errorf("cannot attach to %s: %w", server, syscall.Errno(-handle))
	}
	return Handle(handle), nil
}

// UpgradePoint lets another program take this one's place here.
func UpgradePoint() { C.perdure_upgrade_point() }

// Call makes one call, and waits for its outcome. An error wraps a syscall.Errno.
func (handle Handle) Call(code uint32, numbers []int64, strings ...string) (Reply, error) {
	request := C.struct_perdure_request{
		handle:       C.int32_t(handle),
		code:         C.uint32_t(code),
		number_count: C.uint32_t(len(numbers)),
		string_count: C.uint32_t(len(strings)),
	}
	for index, number := range numbers {
		request.numbers[index] = C.int64_t(number)
	}
	// C may be given no memory of Go's that points to more of it.
	for index, text := range strings {
		data := unsafe.Pointer(C.CString(text))
		defer C.free(data)
		request.strings[index] = C.struct_perdure_bytes{data: data, size: C.size_t(len(text))}
	}

	var result C.struct_perdure_result
	buffer := C.malloc(usualReplyBytes)
	defer C.free(buffer)
	status := C.perdure_call(&request, &result, buffer, usualReplyBytes)
	if status == -C.int(syscall.ERANGE) {
		size := result.message.size
		larger := C.malloc(size)
		defer C.free(larger)
		status = C.perdure_finish(result.call, 0, &result, larger, size)
	}
	if status < 0 {
		return Reply{}, syscall.Errno(-status)
	}
	if result.error != 0 {
		return Reply{}, fmt.Errorf("%s: %w", textOf(result.message), syscall.Errno(result.error))
	}

	reply := Reply{Opened: Handle(result.opened)}
	for _, number := range result.numbers[:result.number_count] {
		reply.Numbers = append(reply.Numbers, int64(number))
	}
	for _, bytes := range result.strings[:result.string_count] {
		reply.Strings = append(reply.Strings, textOf(bytes))
	}
	return reply, nil
}

func textOf(bytes C.struct_perdure_bytes) string {
	return C.GoStringN((*C.char)(bytes.data), C.int(bytes.size))
}
