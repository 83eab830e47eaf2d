package rpc

import (
	"slices"
	"sync"

	"github.com/vanterra/gimbal/internal/base/bufferpool"
	"github.com/vanterra/gimbal/internal/transport/bandwidth"
)

// outgoingMessage is a request, a reply part or the end of a call, waiting to be framed.
type outgoingMessage struct {
	next          frame    // the next frame, except for its bodySize
	current       []byte   // unsent bytes of the slice in progress
	following     [][]byte // slices after current; the caller owns this list
	last          []byte   // the slice after following
	remainingSize int
	buffer        []byte // returns to bufferpool when the message is sent or dropped
	owner         Owner  // unless nil, is released then too
}

// messageListPool holds the *messageList of outboxes. A message is large, and a read's reply has about ten.
var messageListPool = sync.Pool{New: func() any { return new(messageList) }}

type messageList [16]outgoingMessage

func newOutgoingMessage(first frame, header []byte, payload [][]byte) outgoingMessage {
	first.headerSize = len(header)
	for _, slice := range payload {
		first.payloadSize += len(slice)
	}
	return outgoingMessage{next: first, current: header, following: payload, remainingSize: first.headerSize + first.payloadSize}
}

// appendBytes moves the next size bytes of the message to output.
func (m *outgoingMessage) appendBytes(output []byte, size int) []byte {
	for size > 0 {
		switch {
		case len(m.current) > 0:
		case len(m.following) > 0:
			m.current, m.following = m.following[0], m.following[1:]
		default:
			m.current = m.last
		}
		count := min(size, len(m.current))
		output, m.current = append(output, m.current[:count]...), m.current[count:]
		size -= count
	}
	return output
}

// copyContent detaches the message from its sender's memory.
func (m *outgoingMessage) copyContent() {
	m.buffer = bufferpool.Get(m.remainingSize)
	m.current, m.following = m.appendBytes(m.buffer[:0], m.remainingSize), nil
}

// appendFrame appends one frame, whose body has at most maxBodySize bytes unless it ends the call.
func (m *outgoingMessage) appendFrame(output []byte, maxBodySize int) []byte {
	m.next.bodySize = m.remainingSize
	if m.next.kind != frameEnd {
		m.next.bodySize = min(m.remainingSize, maxBodySize)
	}
	output = m.appendBytes(m.next.appendTo(output), m.next.bodySize)
	m.remainingSize -= m.next.bodySize
	m.next.kind = frameData
	return output
}

// outbox holds one call's unsent messages, in order. The connection's mutex guards it.
type outbox struct {
	callID     uint32
	urgency    bandwidth.Urgency
	isReply    bool
	messages   []outgoingMessage
	list       *messageList  // the initial memory of messages
	done       chan struct{} // if not nil, closed once messages is empty
	hasStarted bool          // a frame of this call was handed to the writer
	// isIndivisible makes urgency.IndivisibleSize the unsent bytes of messages.
	isIndivisible bool
}

// pushMessage queues message behind the earlier ones of its call. The end of a call goes before other calls of its
// urgency: behind them, all open calls would end at once, and leave the path idle until the next requests arrive.
func (c *connection) pushMessage(box *outbox, message outgoingMessage) {
	if len(box.messages) == 0 {
		goesBefore := func(other *outbox) bool {
			order := box.urgency.Compare(other.urgency)
			return order < 0 || order == 0 && message.next.kind == frameEnd
		}
		index := len(c.queue)
		for index > 0 && goesBefore(c.queue[index-1]) {
			index--
		}
		c.queue = slices.Insert(c.queue, index, box)
		if box.isReply {
			box.list = messageListPool.Get().(*messageList)
			box.messages = box.list[:0]
		}
	}
	c.ownedSize += len(message.buffer)
	c.addQueuedSize(box, message.remainingSize)
	box.messages = append(box.messages, message)
}

// popMessage removes the first message of box, whether or not it was sent.
func (c *connection) popMessage(box *outbox) {
	message := &box.messages[0]
	c.addQueuedSize(box, -message.remainingSize)
	if message.buffer != nil {
		c.ownedSize -= len(message.buffer)
		bufferpool.Put(message.buffer)
	}
	if message.owner != nil {
		message.owner.Release()
	}
	*message = outgoingMessage{}
	if box.messages = box.messages[1:]; len(box.messages) > 0 {
		return
	}
	index := slices.Index(c.queue, box)
	c.queue = slices.Delete(c.queue, index, index+1)
	if box.done != nil {
		close(box.done)
	}
	if box.isReply {
		messageListPool.Put(box.list)
	}
	box.messages, box.list, box.done = nil, nil, nil
}

func (c *connection) addQueuedSize(box *outbox, size int) {
	c.queuedSize += size
	if box.isIndivisible {
		box.urgency.IndivisibleSize += size
	}
	if box.isReply && box.urgency.Class == ClassRead && size != 0 {
		c.queuedReadSize += size
		c.endpoint.queuedReadSize.Add(int64(size))
	}
}

func (c *connection) dropMessages(box *outbox) {
	for len(box.messages) > 0 {
		c.popMessage(box)
	}
}
