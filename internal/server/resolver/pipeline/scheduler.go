package pipeline

import "sync"

// maxJobCount bounds the blocks between the first stage and the last.
const maxJobCount = 3 * maxWorkerCount

// scheduler shares the stages of Pipeline.blocks among equal workers. A serial stage has no goroutine of its own:
// the worker that makes its next block available runs it, so it never waits for a wakeup (journal/resolver-replay.md).
type scheduler struct {
	pipeline *Pipeline
	prepare  PrepareFunc

	mutex   sync.Mutex
	hasTask sync.Cond
	// jobs is indexed by the block's index modulo maxJobCount.
	jobs [maxJobCount]*job
	// These count blocks: publishedCount <= preparingCount <= resolvedCount <= startedCount.
	startedCount, resolvedCount, preparingCount, publishedCount int
	isResolving, isPublishing                                   bool
}

// runTasks returns once all blocks are published. The rule has priority, and then the latest stage.
func (s *scheduler) runTasks() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.publishedCount < len(s.pipeline.blocks) {
		switch {
		case s.canResolve():
			s.resolveNext()
		case s.canPublish():
			s.publishNext()
		case s.canPrepare():
			s.prepareNext()
		case s.canStart():
			s.parseNext()
		default:
			s.hasTask.Wait()
		}
	}
	s.hasTask.Broadcast()
}

func (s *scheduler) getJob(index int) *job { return s.jobs[index%maxJobCount] }

func (s *scheduler) canStart() bool {
	return s.startedCount < min(len(s.pipeline.blocks), s.publishedCount+maxJobCount)
}

func (s *scheduler) canResolve() bool {
	return !s.isResolving && s.resolvedCount < s.startedCount && s.getJob(s.resolvedCount).isParsed
}

func (s *scheduler) canPrepare() bool { return s.preparingCount < s.resolvedCount }

func (s *scheduler) canPublish() bool {
	return !s.isPublishing && s.publishedCount < s.preparingCount && s.getJob(s.publishedCount).isPrepared
}

// runUnlocked first wakes another worker if a task is left.
func (s *scheduler) runUnlocked(task func()) {
	if s.canPublish() || s.canPrepare() || s.canStart() {
		s.hasTask.Signal()
	}
	s.mutex.Unlock()
	defer s.mutex.Lock()
	task()
}

func (s *scheduler) parseNext() {
	p := s.pipeline
	if len(p.freeJobs) == 0 {
		p.freeJobs = append(p.freeJobs, new(job))
	}
	next := p.freeJobs[len(p.freeJobs)-1]
	p.freeJobs = p.freeJobs[:len(p.freeJobs)-1]
	next.changes, next.isParsed, next.isPrepared = p.blocks[s.startedCount], false, false
	s.jobs[s.startedCount%maxJobCount] = next
	s.startedCount++
	s.runUnlocked(func() { next.parseChanges(p.State.GetSeed()) })
	next.isParsed = true
}

func (s *scheduler) resolveNext() {
	next := s.getJob(s.resolvedCount)
	s.isResolving = true
	s.runUnlocked(func() { s.pipeline.resolveJob(next) })
	s.isResolving = false
	s.resolvedCount++
}

func (s *scheduler) prepareNext() {
	next := s.getJob(s.preparingCount)
	s.preparingCount++
	s.runUnlocked(func() { next.publish = s.prepare(&next.block) })
	next.isPrepared = true
}

func (s *scheduler) publishNext() {
	next := s.getJob(s.publishedCount)
	s.isPublishing = true
	s.runUnlocked(func() { s.pipeline.publishJob(next) })
	s.isPublishing, s.pipeline.freeJobs = false, append(s.pipeline.freeJobs, next)
	s.publishedCount++
}
