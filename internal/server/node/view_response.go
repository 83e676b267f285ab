package node

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"github.com/civet-labs/cutlog/internal/model/cluster"
)

// compressedView is the response that every new client needs, so it is encoded once for each view.
type compressedView struct {
	source    *cluster.View
	historyID string
	body      []byte
}

// applyConnectedAddresses gives a client's view the ports that work during a port move, and reports whether it changed any.
func (p *process) applyConnectedAddresses(view *cluster.View) (isChanged bool) {
	for index, member := range view.Nodes {
		if address := p.Dialer.GetConnectedAddress(member.Address); address != member.Address {
			if !isChanged {
				view.Nodes, isChanged = slices.Clone(view.Nodes), true
			}
			view.Nodes[index].Address = address
		}
	}
	return isChanged
}

// hideOriginalNodes keeps a copy's clients from the original cluster, which may run at each address that the cluster file lacks.
// The original's nodes refuse a copy's streams, so they send it no message.
func (p *process) hideOriginalNodes(view *cluster.View) {
	view.Nodes = slices.Clone(view.Nodes)
	for index, member := range view.Nodes {
		_, isListed := p.options.ClusterFile.FindNodeByName(member.Name)
		if !isListed && member.ID != p.Self.ID && !p.heartbeats.hasReceivedFrom(member.ID) {
			view.Nodes[index].Removed = true
		}
	}
}

func (p *process) serveView(writer http.ResponseWriter, request *http.Request) error {
	source, view := p.Views.Get(), p.getClientView()
	isCacheable := !p.applyConnectedAddresses(view) && view.HistoryID != ""
	if isViewKnown(request, view) {
		writer.WriteHeader(http.StatusNoContent)
		return nil
	}
	if !isCacheable || request.Header.Get("Accept-Encoding") != "gzip" || request.URL.RawQuery != "" {
		return WriteJSON(writer, view)
	}
	cached := p.compressedView.Load()
	if cached == nil || cached.source != source || cached.historyID != view.HistoryID {
		var body bytes.Buffer
		compressor := gzip.NewWriter(&body)
		if err := errors.Join(json.NewEncoder(compressor).Encode(view), compressor.Close()); err != nil {
			return err
		}
		cached = &compressedView{source, view.HistoryID, body.Bytes()}
		p.compressedView.Store(cached)
	}
	writer.Header().Set("Content-Type", "application/json")
	writer.Header().Set("Content-Encoding", "gzip")
	writer.Header().Set("Content-Length", strconv.Itoa(len(cached.body)))
	_, _ = writer.Write(cached.body) // fails only if the client is gone
	return nil
}
