package admission

import (
	"context"
	"math"
)

// A client gets no turn while its unwritten responses reach maxClientResponseBytes, or 1/clientShareDivisor of the free
// memory of the class. So the shares of clients that read slowly shrink with their number, and some memory stays free.
const (
	maxClientResponseBytes = 8 << 20
	clientShareDivisor     = 16
)

func (s *classState) getFreeBytes() int { return s.limits.ResponseBytes - s.ResponseBytes }

func (s *classState) getClientLimit() int {
	return max(min(s.getFreeBytes()/clientShareDivisor, maxClientResponseBytes), 1)
}

// getRequiredBytes returns the free memory that a reservation of byteCount needs. It leaves as much
// as it takes, up to a quarter of the budget, so that large responses never stop smaller ones.
func (s *classState) getRequiredBytes(byteCount int) int {
	return min(2*byteCount, byteCount+s.limits.ResponseBytes/4, s.limits.ResponseBytes)
}

// TryReserve changes the reservation of a running task to byteCount, and reports whether the memory sufficed.
func (c *Controller) TryReserve(task *Task, byteCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	class := &c.classes[task.Class]
	// Twice the limit leaves room for the tasks that started below it, whose work would be wasted.
	if task.Client.responseBytes-task.reservedBytes >= 2*class.getClientLimit() ||
		class.getFreeBytes()+task.reservedBytes < class.getRequiredBytes(byteCount) {
		return false
	}
	c.reserveResponse(task, byteCount)
	return true
}

// WaitForReservation is Suspend until the task has a reservation of byteCount, which it keeps until Finish.
func (c *Controller) WaitForReservation(ctx context.Context, task *Task, byteCount int) error {
	task.LoadsContent = false // it holds no content now, so it may wait behind its client
	err := c.Suspend(ctx, task, func() { task.ResponseBytes = byteCount })
	task.LoadsContent, task.keptBytes = true, byteCount
	return err
}

// ShrinkResponse says that the response of a finished task keeps only byteCount bytes, at least 1, in memory.
// Its client is still charged for all of it, and so gets no more turns than before.
func (c *Controller) ShrinkResponse(task *Task, byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	task.spilledBytes = task.reservedBytes - byteCount
	task.Client.responseBytes += task.spilledBytes
	c.reserveResponse(task, byteCount)
	c.startTasks()
}

// ReleaseResponse says that the response of a finished task was written or dropped.
func (c *Controller) ReleaseResponse(task *Task) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	task.Client.responseBytes -= task.spilledBytes
	c.reserveResponse(task, 0)
	c.startTasks()
}

// reserveResponse replaces the task's reservation.
func (c *Controller) reserveResponse(task *Task, byteCount int) {
	client, class, addedBytes := task.Client, &c.classes[task.Class], byteCount-task.reservedBytes
	class.ResponseBytes += addedBytes
	client.responseBytes += addedBytes
	if task.reservedBytes = byteCount; addedBytes >= 0 {
		return
	}
	if class.deferredTasks.Len() > 0 && class.getFreeBytes() >= class.minRequiredBytes {
		c.requeueDeferredTasks(class)
	}
	for client.responseBytes < maxClientResponseBytes && client.blockedFlows.Len() > 0 {
		blocked := client.blockedFlows.Front().Value.(*flow)
		blocked.joinReadyFlows(&c.classes[blocked.key.class])
	}
}

func (c *Controller) deferTask(task *Task) {
	class := &c.classes[task.Class]
	c.dequeueTask(task)
	task.moveToBack(&class.deferredTasks, task)
	class.QueuedCount++
	class.minRequiredBytes = min(class.minRequiredBytes, class.getRequiredBytes(task.ResponseBytes))
}

// requeueDeferredTasks returns the tasks that now fit to the front of their flows.
func (c *Controller) requeueDeferredTasks(class *classState) {
	class.minRequiredBytes = math.MaxInt
	for element := class.deferredTasks.Front(); element != nil; {
		task := element.Value.(*Task)
		element = element.Next()
		if requiredBytes := class.getRequiredBytes(task.ResponseBytes); requiredBytes > class.getFreeBytes() {
			class.minRequiredBytes = min(class.minRequiredBytes, requiredBytes)
		} else {
			c.dequeueTask(task)
			c.enqueueTask(task, resumedPriority)
		}
	}
}
