// Package codec is the binary encoding of frames, headers and stored rows.
//
// A type describes its layout once, in a Code method that both encodes and
// decodes, so the two directions cannot diverge. Integers are unsigned varints;
// byte strings and slices carry a varint length.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"unsafe"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// maxInitialCapacity bounds what a declared element count can allocate before
// the elements themselves have been decoded.
const maxInitialCapacity = 1024

// maxTypicalElementBytes are reserved before each element of a long slice, so that Grow enlarges the buffer, and not append.
const maxTypicalElementBytes = 8 << 10

// Value is a type with a binary layout. While encoding, Code must not write to
// the value: several goroutines may encode one value at once.
type Value interface {
	Code(c *Coder)
}

// Coder encodes or decodes fields. After the first error it does nothing.
type Coder struct {
	buffer   []byte // the output so far, or the remaining input
	decoding bool
	// aliasesStrings is set by DecodeImmutable.
	aliasesStrings bool
	err            error
	// maxPosition is the highest value that Position has coded.
	maxPosition uint64
}

// A Coder escapes through the Value interface; the pool avoids that allocation.
var coderPool = sync.Pool{New: func() any { return new(Coder) }}

// acquireCoder sets each field by itself. Copying a whole Coder costs more than coding a small value.
func acquireCoder(buffer []byte, decoding bool) *Coder {
	c := coderPool.Get().(*Coder)
	c.buffer, c.decoding, c.aliasesStrings, c.maxPosition = buffer, decoding, false, 0
	return c
}

func releaseCoder(c *Coder) {
	c.buffer, c.err = nil, nil
	coderPool.Put(c)
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Value) []byte {
	c := acquireCoder(buffer, false)
	defer releaseCoder(c)
	value.Code(c)
	return c.buffer // only decoding fails
}

// Decode decodes all of data into value. Byte slices in value alias data.
func Decode(data []byte, value Value) error {
	_, err := DecodeWithMaxPosition(data, value)
	return err
}

// DecodeWithMaxPosition is Decode, and returns the highest field that value codes with Coder.Position, or 0.
func DecodeWithMaxPosition(data []byte, value Value) (uint64, error) {
	return decodeAll(acquireCoder(data, true), value)
}

// DecodeImmutable is Decode for data that is never modified again. The strings in value alias data too.
func DecodeImmutable(data []byte, value Value) error {
	c := acquireCoder(data, true)
	c.aliasesStrings = true
	_, err := decodeAll(c, value)
	return err
}

func decodeAll(c *Coder, value Value) (maxPosition uint64, _ error) {
	defer releaseCoder(c)
	if value.Code(c); len(c.buffer) > 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	return c.maxPosition, c.err
}

// DecodePrefix decodes value from the start of data and returns the remainder.
func DecodePrefix(data []byte, value Value) ([]byte, error) {
	c := acquireCoder(data, true)
	defer releaseCoder(c)
	value.Code(c)
	return c.buffer, c.err
}

// IsDecoding reports whether c writes to the fields.
func (c *Coder) IsDecoding() bool { return c.decoding }

// Fail stops decoding with an error that wraps ErrMalformed.
func (c *Coder) Fail(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Coder, field *T) {
	if !c.decoding {
		value := uint64(*field)
		// Unlike binary.AppendUvarint, appending in place stores only the length of c.buffer.
		for ; value >= 0x80; value >>= 7 {
			c.buffer = append(c.buffer, byte(value)|0x80)
		}
		c.buffer = append(c.buffer, byte(value))
		return
	}
	if len(c.buffer) > 0 && c.buffer[0] < 0x80 {
		*field, c.buffer = T(c.buffer[0]), c.buffer[1:]
		return
	}
	value, byteCount := binary.Uvarint(c.buffer)
	if byteCount <= 0 || uint64(T(value)) != value {
		c.Fail("truncated or out-of-range integer")
		return
	}
	*field, c.buffer = T(value), c.buffer[byteCount:]
}

// Position codes a published position, as Uint does. In a call's response, it raises the client's minimum for reads at latest.
func (c *Coder) Position(field *uint64) {
	Uint(c, field)
	c.maxPosition = max(c.maxPosition, *field)
}

// Bool codes one byte, 0 or 1.
func (c *Coder) Bool(field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	Uint(c, &value)
	if c.decoding {
		if value > 1 {
			c.Fail("boolean has value %d", value)
		}
		*field = value == 1
	}
}

func (c *Coder) consumeBytes(length uint64) []byte {
	if length > uint64(len(c.buffer)) {
		c.Fail("field needs %d bytes, %d remain", length, len(c.buffer))
		return nil
	}
	if length == 0 {
		return nil
	}
	field := c.buffer[:length:length]
	c.buffer = c.buffer[length:]
	return field
}

// Fixed codes exactly len(field) bytes, without a length.
func (c *Coder) Fixed(field []byte) {
	if c.decoding {
		copy(field, c.consumeBytes(uint64(len(field))))
	} else {
		c.buffer = append(c.buffer, field...)
	}
}

// Fixed64 codes an integer as 8 little-endian bytes.
func (c *Coder) Fixed64(field *uint64) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, *field)
	} else if data := c.consumeBytes(8); data != nil {
		*field = binary.LittleEndian.Uint64(data)
	}
}

// Bytes codes a byte string. The decoded slice aliases the input.
func (c *Coder) Bytes(field *[]byte) {
	length := uint64(len(*field))
	Uint(c, &length)
	if c.decoding {
		*field = c.consumeBytes(length)
	} else {
		c.buffer = AppendInChunks(c.buffer, *field)
	}
}

// Grow is slices.Grow for large sizes. That clears and copies without preemption, and make does not.
func Grow(buffer []byte, byteCount int) []byte {
	const slackBytes = 1 << 10 // for the fields after a large one
	if cap(buffer)-len(buffer) >= byteCount {
		return buffer
	}
	return AppendInChunks(make([]byte, 0, max(len(buffer)+byteCount+slackBytes, cap(buffer)+cap(buffer)/4)), buffer)
}

// AppendInChunks appends data to buffer. One large copy cannot be preempted, so
// a garbage collection would stop every other goroutine until it ends.
func AppendInChunks(buffer, data []byte) []byte {
	const chunkBytes = 256 << 10
	if len(data) > chunkBytes {
		buffer = Grow(buffer, len(data))
	}
	for ; len(data) > chunkBytes; data = data[chunkBytes:] {
		buffer = append(buffer, data[:chunkBytes]...)
		runtime.Gosched()
	}
	return append(buffer, data...)
}

// String codes a string. The decoded string is a copy, except in DecodeImmutable.
func (c *Coder) String(field *string) {
	length := uint64(len(*field))
	Uint(c, &length)
	switch {
	case c.aliasesStrings:
		data := c.consumeBytes(length)
		*field = unsafe.String(unsafe.SliceData(data), len(data))
	case c.decoding:
		*field = string(c.consumeBytes(length))
	default:
		c.buffer = append(c.buffer, *field...)
	}
}

// Slice codes a count and each element. An element must take at least one byte.
// Decoding reuses the capacity of *field.
func Slice[T any](c *Coder, field *[]T, codeElement func(*Coder, *T)) {
	count := uint64(len(*field))
	Uint(c, &count)
	if !c.decoding {
		for index := range *field {
			if count > maxInitialCapacity {
				c.buffer = Grow(c.buffer, maxTypicalElementBytes)
			}
			codeElement(c, &(*field)[index])
		}
		return
	}
	if count > uint64(len(c.buffer)) {
		c.Fail("slice declares %d elements, %d bytes remain", count, len(c.buffer))
		return
	}
	elements := (*field)[:0]
	if initialCapacity := int(min(count, maxInitialCapacity)); cap(elements) < initialCapacity {
		elements = make([]T, 0, initialCapacity)
	}
	for index, inputBytes := uint64(0), len(c.buffer); index < count && c.err == nil; index++ {
		if len(elements) == cap(elements) {
			// One step usually suffices. With append, the last of many steps would copy megabytes without
			// preemption. The capacity is twice what the input holds of elements like those so far.
			capacity := min(count, 2*index*uint64(inputBytes)/uint64(max(inputBytes-len(c.buffer), 1)))
			elements = append(make([]T, 0, capacity), elements...)
		}
		var element T
		elements = append(elements, element)
		codeElement(c, &elements[index])
	}
	*field = elements
}

// Values codes a slice whose elements implement Value.
func Values[T any, P interface {
	*T
	Value
}](c *Coder, field *[]T) {
	Slice(c, field, func(c *Coder, element *T) { P(element).Code(c) })
}

// Optional codes a pointer that may be nil.
func Optional[T any, P interface {
	*T
	Value
}](c *Coder, field **T) {
	present := *field != nil
	c.Bool(&present)
	if c.decoding {
		*field = nil
		if present {
			*field = new(T)
		}
	}
	if present {
		P(*field).Code(c)
	}
}
